# An ordinary process sealed write-only bids again as readable ones

**Found by** an independent model tester of secrecy.

**How it showed.** A write-only program had bid. After `bid again`, or after an idle desk had dated a bid from an outage, a bare copy of the key listed the amount.

**Cause.** Write-only was a setting of the process, but any process on the folder seals copies of its entries.

**Fix.** A draft names the entry that it copies, and `Sealing` makes it write-only if the key cannot read that entry. This needs nothing new in the outbox, so it holds for folders of 4.0.0 too.

**Cost.** Each copy has its original read back once.

**Test.** `BlindToAmountsTest.aWriteOnlyBidStaysSoWhenAnOrdinaryProcessPlacesItAgain` and `aWriteOnlyChangeStaysSoWhenAnOrdinaryProcessDatesIt`.

**The script.** Its program looks up the auction in an outage, which now throws. The copy replaces `reader().auction` by `reader().despite(new Doubt()).auction` if the library has `Doubt`.
So adapted, it exits with 1 on 4.0.0 and with 0 on 3b12999e, and its control with 0 on both. Each ran once.
