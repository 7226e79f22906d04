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

**A second look,** with each thread's processor time sampled, found no idle wait either. [The figures](../docs/performance.md#restarts-at-the-close) are in the manual. With 21 validators
on six cores, compilers took 35 to 40% of the time throughout. Copies of the tester's script with 7 and 11 validators, and no other change, had results in 9 and 16 s.
A full shard on two cores each had its result 20 to 28 s after a quorum voted again, which is within the promise, and 36 to 44 s after the close. The tester's script counts from the first
answer: it passed with its own settings, and failed once with the close 79 s sooner.

**Long recoveries in soaks,** of 33 and 68 s, were not waits for results. Their records show one process that was not yet ready while the others settled auctions. Each took about 15 s to start on starved cores.
The one then took 18 s to recover, for a reason that the record does not show. The other took 42 s to refill an empty disk, where each settled auction takes at least several heartbeats.
A soak of four validators with six cores to itself had no calm longer than 7 s.

**What is left.** Voting before the entries are read would need the lanes' headers stored apart from them.

**Liars who take turns** were run on real processes for the first time, with that scheme made a lie in a scratch build. With 3 of 10, results came after 5.5 s,
and after 7.3 s with the honest seven slowed to 15%. That day had 6,000 bids. One of 75,000, which was more than its ten cold validators could take on six cores, had results after 18.3 s and missed 1,142 bids. It had no control, and no full shard has been run so.

**Tests.** `VouchersTest.afterARestartItChecksOnlyWhatItHadNotFoundGood`. Expected to fail: `LastMomentsTest.aStartDoesNotWaitForTheStoredEntriesToBeRead`.
