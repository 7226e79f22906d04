# The test of a very slow cluster passed by its seed

**Found by** a model whose unrelated change to the core made it fail.

**Causes.** Both were in the test.

1. The simulated rush stopped 1 ms before the close, and called a bid missed if it had no receipt by then. Its last bids go 400 ms before the close, and in this test a receipt takes 320 to 640 ms.
   On 31 of 100 seeds some receipt came after the close, as it may.
2. A rush that ran on failed with "an entry that nobody sent". The witness knew only the entries that a sale is made with, and the rush seals its own.

**Fix.** The witness learns each entry as it is sent, and the rush runs until every bid has its fate. On those 100 seeds no bid was missed, the longest wait was 640 ms, and the cores took at most 1.04 requests for each bid.

**What the test asks now.** On three seeds, two of which failed before, every bid has a receipt within 700 ms, and the bounds on the median and the copies are unchanged. The other cases still need every receipt before the close.

**Test.** `ClientPolicyTest.aClusterThatTurnsVerySlowTakesFewOfTheCopies`.
