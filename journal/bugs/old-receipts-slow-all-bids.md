# One trader that asked for its old receipts held up everyone's new ones

**Found by** an independent model tester of the close.

**How it showed.** While a trader asked for receipts from 9,500 batches, other traders waited up to 4.6 s.

**Cause.** The validator asked its peers about all those batches at once, again and again. That spent its allowance at each peer, who then dropped its ticks. The old waits also took
the places of copies, and of its own lane's questions.

**Fix.** `OldQuestions` asks about 128 old batches at a time, with a part for each connection, and apart from the places for new ones. A peer serves the asker's own lane first.

**Cost.** None that was measured: peers never answered more than 16 in a tick.

**What is left.** The questions still take processor time. In one profiled run on four cores, `Receipts.look` had nearly half of the core thread's samples, and the others' longest wait was 861 ms.
The tester's script allows 2.5 s. It failed once, with 3.5 s, when five clusters shared seven cores. Nothing was tried for that.

**Test.** `TimelyReceiptsTest.oneTradersOldReceiptsAreAskedForInPartsAndAnothersDoNotWaitForThem` and `aPeersOwnBatchIsAckedAgainBeforeTheOldOnesThatItAskedFor`.
