# Liars passed off a settled auction as a cancelled listing 

**Found by** an independent model tester of secrecy.

**How it showed.** During one `bid list`, liars gave settled Monday the stage `cancelled` and Tuesday's name. Tuesday's bids then took their marks from Monday's id, so those with Monday's public amounts could be read before the close.

**Cause.** An auction's stage and name are believed from 2q - n validators. `Catalogue` let a cancellation replace a settlement, with its name, for good.

**Fix.** A settlement now outranks a cancellation, whichever is heard first. Any other news must have the name that was first heard.

**Cost.** Seven liars can instead call a cancelled listing settled, for good. That folder then misses its waiting bids, and what was withdrawn there.

**Second fix, in 6.0.0.** A folder was still misled if it had never heard of Monday, or if both days had one name. Now no line or mark hashes an amount, and only `bid again` takes anything from another listing.
It first has a quorum confirm each cancellation, by id and name. Other commands go by 2q - n, so that one liar among 14 running validators cannot stop them. A false cancellation can make such a command stop whole, and changes none of its entries.

**Tests.** `MisledFolderTest`, `ReaderTest.aCancellationTakesAQuorumsWord` and `WaitingForAQuorumTest`.
