# Results can come late when validators restart at the close

**Found by** the check of the promises, and run again by an independent model tester of load. It is only partly mended.

**How it showed.** A full shard that restarted at the close gave its result after 29 s, and after 46 s on an overloaded machine. With 13 of 21 restarted on such a machine, it took 32 to 42 s.

**Causes.** We looked for a timer that waits for nothing, in recovery, the close and the opening, and found none. The time is processors' time.

| one run each, on six shared cores | started | batches checked | result |
| --- | --- | --- | --- |
| 3 validators and 1,000,000 bids, all killed at the close | 6.4 s | 16.2 s | 17.9 s |
| the same with the fix | 6.6 s | 12.9 s | 20.3 s |
| 13 of 21 killed, 3,000 bids: first log line at 27 s | 49.9 s | 52.8 s | 57.2 s |

A process reads and hashes every stored entry before it votes, on a cold JVM. After that it checked the signatures again, since nobody was left to vouch for them.

**Fix.** A process stores how far it has found each lane's signatures good. That took a third off the time to check the batches, and did not bring the result sooner in this run:
the amounts, whose work runs beside it, came later. A full shard has not been run with it on machines of the stated size.

**Cost.** One write of a few hundred bytes for each 1,024 entries.

**What is left.** Voting before the entries are read would need the lanes' headers stored apart from them. A validator that has missed the rush must fetch a lane before it votes there,
because a vote says that it holds the batches below. With exactly 14 up, nobody gets a receipt until it has.

**Liars who take turns** were run on real processes for the first time, with that scheme made a lie in a scratch build. With 3 of 10, results came after 5.5 s,
and after 7.3 s with the honest seven slowed to 15%. That day had 6,000 bids, so it says nothing of a full shard.

**Tests.** `VouchersTest.afterARestartItChecksOnlyWhatItHadNotFoundGood`. Expected to fail: `LastMomentsTest.aStartDoesNotWaitForTheStoredEntriesToBeRead` and `aValidatorThatReturnsVotesForANewBatchAtOnce`.
