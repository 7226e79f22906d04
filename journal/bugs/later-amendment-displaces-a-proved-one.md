# A later amendment lost an earlier one with a proof

Found by an independent model tester of [sightings](../sightings.md), on real processes.

In an outage a lot was amended from 100 MW to 50, with enough holders, and then to 40, with one. That one spread past the limit. Each holder dropped the first for it, with its sightings, and the second was overdue. So 100 MW were sold.

**Fix.** A replaced amendment stays on disk, and comes back if all that replace it are overdue. It goes when one of those is logged, or when its place is needed.
**Cost.** Up to 256 stored amendments for each key. Past that, a new one that is in time still displaces those that it replaces.

**Also fixed,** by reading: a liar could repeat its own sighting, and so have 1,024 signatures checked for each message without ever being ignored.

**Open.** A holder of one attempt at a suspension says that it holds a later attempt, but signs no sighting of that. If the holders are all apart, neither may get a proof.
Holding every attempt would mend it, but a program that signs anew for each try would then fill its key's places.

**Tests.** `RivalSightingsTest`.
