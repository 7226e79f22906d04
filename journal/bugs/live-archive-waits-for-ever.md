# After an upgrade from 2.0.0, a running process never let an auction be archived

Found by an independent model tester of the administrator's tools.

**How it showed.** Once a peer had archived an old cancelled auction, `archive` said at every try that the process might still need it.

**Cause.** Such an auction is copied from every peer, and counted as in use until it had been. A peer that has archived it, or has retired, never gives it.

**Fix.** It is in use only while it is owed or being fetched, and the wait for other peers ends once it is archived. Counting a peer's "archived" as an
answer would have left the retired one.

**Cost.** What only an absent peer holds of it stays with that peer, and is not in this validator's archive.

**Test.** `OldCancellationTest.aRunningProcessArchivesItThoughAPeerWillNeverGiveItsCopy`.
