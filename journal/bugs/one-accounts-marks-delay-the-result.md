# One account's marks can delay the result

**Found by** the model that [ran one account to its limits](../full-heaps.md#one-account). 4.0.0 does not have it, since its marks end no bids.

**How it showed.** With an allowance of 2,500,000, an account sent 6 million marked entries on one lot. The rows came 24 s after the close, and the account could have sent 2.5 million more.

**Cause.** Once a key has one mark on two lines, all its entries on the lot are judged in one job. The steps were linear, but each entry waited for memory about 30 times, one wait after another.
Its line was sorted and then walked before the lot was sorted. Its row was read again to compare a line or a mark, and to name it in a fate.

**Fix.** Such a key's lines are not sorted apart. `Firsts` keeps the names, so `LotHistory` reads each entry once. It takes 64 at a time, and their waits overlap. No rule changed.

These are seconds in `Standings.of`, for one key and one lot of made-up entries. Each is one run, on a machine that others kept at a load of 60 to 150. The old and the new code gave the same standings where both ran.

| entries | 3 million, before | 3 million | 8.5 million |
| --- | --- | --- | --- |
| as first seen: in order, and two share a mark | 6.0 | 3.4 | 12.4 |
| random lines, marks and dates, which chain them all | 16.6 | 6.2 | 22.2 |
| the same with sweeps and conditions | | | 20.7 |

The pages take 1.5 to 3 s more. 8.5 million is the manual's allowance with as many changes, a withdrawal of each bid, and a million more.

Real processes are slower. Two validators with 2,800 MiB shared four cores, and one account sent 2.5 million bids in sets and 2.7 million withdrawals, with random marks and dates.
These are one run each, at a load of 116 and 41 at the close. The day that first showed the bug was not run again.

| seconds after the close | before | after |
| --- | --- | --- |
| rows | 39.3 | 23.0 |
| settlement | 47.2 | 27.7 |

**Cost.** A lot's mapped files take about 150 bytes for each entry while it is judged, where they took 100.

**What is left.** Only the room bounds the job. At that rate the same account would pass 30 s if it also sent its changes, and so would several, or one with liars' lanes. These would not bound it either, and were not built:

| idea | why not |
| --- | --- |
| judge apart the lines that share no mark, or the lots side by side | a sender can chain all its lines on one lot |
| judge before the close | one late entry with an early date can change every fate |
| a limit at admission | it binds no liar's lane, and the allowance promises 7.5 million entries |
| a limit in the tally | it voids bids that have receipts |

**Copies.** A lead said that millions of copies of one slot might do the same. They are one row, so they never reach this job, and `FloodCostTest` counts their filing. `Book` was given 3 million copies each of a bid, a conditional change,
a withdrawal, a sweep, a withdrawal by mark, a member and a commit. The third million took no longer than the first, and its heap stayed level. By reading, a liar's copies also cost their account's first read a page for each 4,096, as its forgeries do. That was not run.

**Tests.** `LotHistoryTest` counts the reads of 30,000 entries, which were 70,996 and are now 30,000. `FloodCostTest.theJobThatJudgesTheCutDoesNotGrowWithOneAccountsMarks` is expected to fail.

**Since 6.0.0** [new listings](../dated-entries.md) judge no marks. The marked test became `FloodCostTest.marksAddNothingToTheJobThatJudgesTheCut`.
