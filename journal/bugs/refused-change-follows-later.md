# A change that was called refused counted later

**Found by** an independent model tester of [the fix that caused it](void-withdrawal-beats-later-amount.md).

**How it showed.** A folder that lacked the new key raised a bid to 500 in a short outage, and heard that this was refused. Once it had the key, its desk sent the 500 for the bid that had been placed anew, and that was charged.
A refused withdrawal likewise ended the new bid.

**Cause.** The verdict looked for a bid to follow, and such a folder can read none.

**Fix.** An amount that validators have refused follows nothing, and lists fail until the trader decides. A withdrawal still follows, so with no read it is `unconfirmed` and not refused.

**Cost.** A running program's amount does not follow if its entry is refused before its next read.

**Tests.** `DatingTest.anAmountThatWasRefusedForItsKeyFollowsNoBid` and `aWithdrawalThatMayYetFollowItsBidIsNotCalledRefused`.
