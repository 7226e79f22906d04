# With the quorum lost at the close, bids that count had no receipt until the result

**Found by** the check of the promises, on days that lost the quorum at the close. It has no fix.

**Why.** A receipt is q acks, so none can exist until the quorum returns. Holding the client until then would break two other promises: a validator answers within 8 s of the seal,
and `Bidding.send` completes within 14 s of the close.

**What was checked.** Whether anything waits needlessly after the return. On four real processes, two were paused or killed from 100 ms before the close until 12 s after it,
twice each way. Each time four bids counted and had no receipt. A client that asked again had them all before the result.

| ms after the two were | receipts | result |
| --- | --- | --- |
| resumed | 400 and 500 | 975 and 1,175 |
| started | 3,800 and 4,250 | 4,450 and 4,894 |

A client that does not ask again loses that gap, and a bid's row in the result then serves as its receipt.

**Tests.** `LastReceiptsTest.aClientThatWasLetGoHasItsReceiptFromACutThatComesLate`. Expected to fail: `LastMomentsTest.aClientWaitsForItsReceiptUntilTheQuorumReturns`.
