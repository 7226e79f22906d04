# The calendar took a trial's folders for the real auction's

Found by an independent model tester of the operators' tools.

An output folder was used with a trial cluster, and then with the real one. An auction of the same name was never published or audited, the trial's bill stayed in its place, and no alert was raised.

`Shelf.isDone` goes by the name alone, although the mark holds the auction's id. `CalendarOfTwoClustersTest` shows it.

**Fix.** The calendar refuses to start in a folder whose chains and marks are neither this cluster's nor its predecessor's.

**Cost.** A trial needs a folder of its own.
