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

**A second look,** with each thread's processor time sampled, found no idle wait either. [The figures](../figures-of-4.md#restarts-at-the-close) are in the manual. With 21 validators
on six cores, compilers took 35 to 40% of the time throughout. Copies of the tester's script with 7 and 11 validators, and no other change, had results in 9 and 16 s.
A full shard on two cores each had its result 20 to 28 s after a quorum voted again, which is within the promise, and 36 to 44 s after the close. The tester's script counts from the first
answer: it passed with its own settings, and failed once with the close 79 s sooner.

**Long recoveries in soaks,** of 33 and 68 s, were not waits for results. Their records show one process that was not yet ready while the others settled auctions. Each took about 15 s to start on starved cores.
The one then took 18 s to recover, for a reason that the record does not show. The other took 42 s to refill an empty disk, where each settled auction takes at least several heartbeats.
A soak of four validators with six cores to itself had no calm longer than 7 s.

**A profile** of three validators that restarted on one stored shard of 3,461,217 bids found three things that were done too early or twice.

| work | samples, of about 2,400 | now |
| --- | --- | --- |
| hashing and indexing every stored entry before the first vote | 240 | only each lane's last batches. The rest follow in slices while bidding is open, and never after it (`LateIndex`) |
| filing every entry in the book, which the result does not use, before its chunk could be opened | 254 | as before. Putting it off until the opening had no work was built, and taken out again: `held` then stayed too low for as long as the opening lasted |
| verifying and writing again the combinations that it had stored | 168 | taken as they are |

| from the same store, on five shared cores | unlock, s after the close entry | result, s after the start | processor time for each, s |
| --- | --- | --- | --- |
| before, two runs | 12.0 and 13.2 | 44 and 47 | 67 |
| with all three changes, two runs | 6.8 and 8.9 | 37 and 44 | 57 and 67 |

With all three, the core thread's samples fell from 763 to 199. The result did not come reliably sooner on these cores, which other work shared. What remains is 7 s to start a JVM, 7 s to read the store, of which
the collector takes most, and 13 to 20 s to take off the blinds. With three validators each has a third of that last step, restart or not.

Meanwhile a restarted process may propose a copy of an old entry that it has not indexed.

**What is left.** Voting before the entries are read would need the lanes' headers stored apart from them. None of this helps a small day with many restarts, where the time goes to starting and compiling.

**Liars who take turns** were run on real processes for the first time, with that scheme made a lie in a scratch build. With 3 of 10, results came after 5.5 s,
and after 7.3 s with the honest seven slowed to 15%. That day had 6,000 bids. One of 75,000, which was more than its ten cold validators could take on six cores, had results after 18.3 s and missed 1,142 bids. It had no control, and no full shard has been run so.

**No start can do without the older entries.** The result has a row for each, which needs its bytes and its amount, and no amount exists before the close. A validator may take the word of 7 for amounts, but if all have restarted, some must read and open every entry.
So the time grows with the bids and shrinks with the cores in any design. Only its factor is open: [a free checkpoint of the tables](../restarts.md) would save 14 s of a full shard's 30.
In one more run, four validators with 60,000 bids restarted on four cores that other work shared. The result took 28 s, half of it to start the JVMs, and in no second were the cores over 2% idle.

**Tests.** `VouchersTest.afterARestartItChecksOnlyWhatItHadNotFoundGood`, `LateIndexTest` and `RestartTest.aRestartedValidatorDoesNotStoreItsCombinationsAgain`. Expected to fail: `HeaderIndexTest.aStartNeverNeedsTheOlderEntries`.
