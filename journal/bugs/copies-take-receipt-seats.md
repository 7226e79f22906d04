# One account's copies took a batch's places for waiters

**Found by** an independent model tester of the API.

**How it showed.** While one account sent each bid on 64 connections, a third of another account's bids were answered `Pending`.

**Cause.** A batch had eight places for each entry, and gave them to whoever came first.

**Fix.** The first request for each entry always has a place.

**Test.** `TimelyReceiptsTest.copiesOfOneEntryDoNotTakeThePlaceOfAnothersOnlyRequest`.
