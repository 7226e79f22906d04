# An old copy's replacement brought a withdrawn bid back beside a new one

**Found by** `TradersLifeTest`, with the seeds 5 and 9 of the first 17, in the code of this release, and at the same time by an independent model tester of its fixes.

**How it showed.** The other copy had withdrawn a bid and placed another on the lot. From a backup, `bid replace LOT` failed with exit code 1, since two bids
answered. A later repeat of the old bid finished that replacement, and two bids stood.

**Cause.** The fix for `resend` seals every unconfirmed change again over earlier ones, withdrawals included, and a failed command left its change unconfirmed.

**Fix.** A replacement never overrides another copy's withdrawal while another bid stands on the lot, and those of a command that failed are given up.
A replacement that may yet be sealed again is listed as `unconfirmed`, and not as what the other copy made of it.
The model no longer expects `resend` to finish a change on a lot that has had two bids.

**Test.** `OldCopyTest.aReplacementDoesNotBringAWithdrawnBidBackBesideTheOtherCopysNewOne` and
`OldCopyTest.aReplacementThatMayYetBeMadeToStandIsNotListedAsOverridden`.
