# The desk claimed a receipt for a withdrawal that never arrived

Found twice, by independent model testers of the desk and of the clients.

**How it showed.** "The withdrawal has a verified receipt" stood above a charge for that bid's replacement. On a restored folder it said "1 of 1" while the link was down.

**Cause.** The page read a withdrawal's fate from the state of the bid. A replaced bid is out too, and the result calls it `withdrawn`.

**Fix.** `Bids.remarks` gives each withdrawal's own state, and the page reports nothing else. It follows the folder only by readings that began after
the answer. The same remarks keep a re-priced bid's row at "Replaced" after the settlement, where it used to turn to "Withdrawn".

**A wrong turn.** Following the folder always replaced "refused: the auction had closed" with a bare "not counted". An older test caught it.

**Test.** `outage.test.ts`, "a withdrawal that missed the close is not called done because its bid had been replaced" and "the withdrawal of a bid
that the folder lacks is shown as pending". Both testers' steps pass on real processes.
