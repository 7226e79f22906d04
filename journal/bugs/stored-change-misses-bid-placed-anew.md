# A change from an outage is dropped if its folder has missed a revocation

**Found by** an independent model tester of the trader's commands, and by the oracle.

**How it showed.** A key was revoked, and one machine sent its file again. Another, which had not read since, withdrew the bid in an outage. Nothing was ever sent, its list exited with 0, and the trader paid.

**Cause.** The withdrawal was sealed under the old key, so it was void, and nothing looks at void words. A suspension and a postponement that voids bids do the same.

**Fix.** `VoidChange` finds the bids that such a word may mean. A withdrawal of a lot, a line or a reference is sealed again over those that are surely earlier. In any other case lists fail until the trader decides.
A new amount is not carried over, since the lot may deliver something else by now. The first try looked at every line that had ever had the reference, and so ended another bid.

**Cost.** A withdrawal follows only a bid that a read shows. A change by slot, of a bid with no reference, must be given again.

**Test.** `VoidedChangesTest`.

**Since then.** A tester of the fix found two gaps, which are mended: [a new amount after such a withdrawal](void-withdrawal-beats-later-amount.md), and [a withdrawal that 4.0.0 stored](dated-void-withdrawal-is-lost.md).
