# A cancelled auction was given up too soon, and one from 2.0.0 was never copied

**Found by** models that read [the first fix](cancelled-auction-not-refilled.md).

**How it showed.** With a bare quorum up and one peer that had archived the auction, or said so, a process that had missed the cancellation marked it as archived after 30 s, for good.
It hid the bids that it held, `archive` passed it over, and it told later disks that it had archived them. Separately, a disk that had been replaced under 2.0.0 still told traders,
after the upgrade, that they had no bids there.

**Cause.** Any 13 answers and 30 s were a reason to give up, so one peer's word and the others' silence were enough. The upgrade took all earlier auctions for copied.

**Fix.** Giving up takes 7 peers that have archived it, one of which is honest, or 13 that lack a batch. The mark then lasts only until the process can copy the auction, for which it keeps asking.
For an auction that was cancelled before the upgrade, any number of disks may be empty. So a process is ready once it has what its living peers hold, and goes on until it has heard from all.

**Options that lost.** Treating earlier auctions like later ones: all processes start together after an upgrade, so with 8 archives the other 13 would each have hidden a whole copy.
Being ready with a passing mark on one peer's word: a single liar could then have 8 processes marked at once, and they would never find 13 to copy from.

An independent model tester also saw a refill take 0.7 s for each cancelled auction, even an empty one. Each step waited for the next heartbeat. Now an answer sets off the next.

**A peer that started late was asked only in the background,** as a further tester showed. All were ready for up to 10 s while it had the only copy, so replacing its disk lost the bids.
Such an auction is now owed again whenever a peer is first heard, once for each peer and start. A trader's folder also kept "no bids" from before that copy for good.
It now compares a cancelled auction again whenever it is opened, and falls back on its note only if that fails, as after archiving. That costs one comparison for each command on such an auction.

**Cost.** With 1 to 6 archives and so many peers down that fewer than 13 can give the auction, a new disk stays unready. It votes meanwhile. Bids that 2.0.0 left on no disk are gone.

**Test.** `CancelledRefillTest`.
