# On a slow link a refill asked for the same batches without end

**Found by** an independent model tester of the operator's tools.

**How it showed.** An auction that the link carried in 22 s had not been refilled after 240 s and 130 MB.

**Cause.** `Fetcher` asked another peer after 2 s at most, and peers answer every question in full. Once replies took longer, copies queued in front of every new reply.

**Fix.** When a reply is slow, `Congestion` sends a ping whose echo queues behind it on the peer's bulk link. While the echo is out, the question is not repeated to that peer, and
nobody else is asked for twice the delay that 2q-n links show. One of those is honest, so liars cannot raise it. It serves all that is fetched within a shard.

**Considered and dropped.** A higher cap on the wait lets liars stretch it by answering just in time, and is blind until the first reply. Smaller replies stop at one batch, which may have 667 kB.
The first version kept one ping for each peer, missed a second question to it, and carried 28% too much.

**What is left.** A 12 MB auction now refills over 600 kB/s in 58 s and 32 MB. With a 6 MB auction, a slow link carried 16 MB and a fast one 9 MB, so some copies
are still fetched. A lone question goes to 2q-n peers before the delay is believed, which may be why.

**Cost.** Two small messages for each slow reply. A mute liar that also withholds its echo holds a question for longer, but only while honest links are that far behind.

**Test.** `SlowRefillTest.aRefillTakesAboutAsLongAsItsBytesDo` and `aPeerThatAnswersNothingCostsOnlyAShortWait`.
