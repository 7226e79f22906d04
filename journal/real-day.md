# The real day

## The problem

The standard day's accounts send bytes that were sealed beforehand, and read nothing. No user has such a client. The reading accounts that were added later made about 6% of a real client's reads at their usual setting,
and their bids never waited for those reads. So the published figures said little about what traders would see.

## What was chosen

Each account runs the product's `Trader` on its own folder and connections. [The manual](../docs/rehearsal.md#the-real-day) has the four kinds.

| question | choice | why not the other way |
| --- | --- | --- |
| How does the busiest account send 75,000 bids? | One `put` for each instant, never waiting for an earlier one. `Trader` groups what comes while it writes. | Gathering rows in the generator would hide part of their wait. |
| Flawed rows, and amounts above the deposit | The whole line goes raw, over shared connections: 2.7% of the rows. | A line with both kinds of row would have two sources of dates. On the account's own connections, resends would count as its requests. |
| Who uses cold commands? | Accounts with at most 120 rows. Processes: at most 12. | A draw from all would sometimes give a burst of 3,000 processes. This makes the day easier than a blind draw: commands give 2.3% of the rows, and not 5%. |
| The desk | The real `Desk`, with a client of its own, driven at the page's pace by `RehearsedPage`. | A copy of its reads in the rehearsal would go stale with the first change. The page's polls of the folder are left out, since they reach no validator. |
| Cold commands in the load host | A new client and `Trader`, with the library calls of `bid place`. | The real command would add a parser and an event loop for each row. That was not measured. |
| An instruction left in doubt | It is settled from the revealed set, and its wait lasts until the result. | Asking again would add reads that the check does not need. So the trader's own list after the close is not checked here. |
| Several days on one cluster | The same accounts, whose funds are paid in or out between days. | New accounts for each day would triple what validators hold. |

## The check can fail

Three faults were planted in a copy of the client, on a day of 3,000 rows and three validators.

| planted | what the check said |
| --- | --- |
| One `put` in a hundred fails with "nothing was sent" after it was sent | `saved`: 29 slots are revealed and were never sent. `progress`: 27 |
| One change in ten is dated below the entry that it should override | `status`: 77 rows |
| `awards` drops its first award | `winner`: 4 accounts were told of other awards |

`CheckerTest` keeps such cases.

## What it showed

All runs are single ones on a machine whose 32 hyperthreads were busy with other work, so counts and CPU time mean more than waits. Each is one slice of the whole day, on 7 validators, with the other slices idle.

| client | requests for a row: program | with a desk | cold command | all have awards, after the result | load host's CPU for awards |
| --- | --- | --- | --- | --- | --- |
| `put`, quorum reads, whole results (a slice of 14) | 1.47 | 14.4 | 41.5 | 6.3 s | 13 ms an account |
| with awards in one small reply (a slice of 28) | 1.47 | 12.8 | 42.4 | 0.46 s | 8.6 ms, much of it the desks' rows and the compiler |
| with rolls, and 2 validators silent from 3 s before the close | 1.03 | 10.8 | 8.0 | 8.2 s | |

With programs on checked requests (d5bc3036), four cold validators and their load on four cores missed 1,686 of 7,500 rows. With `put` they missed 670. That is a comparison of two overloaded runs, and no more.

## The load host's cost

The aim was 14 to 20 four-core hosts. The last second has 53,000 rows, so that allows 0.8 to 1.1 ms a row on three free cores. **It was missed.**

Programs alone took 1.13 ms a row at 2,500 rows a second, by async-profiler. The whole mix takes 3.4 to 4.6 ms averaged over the day, when most of a thread's work is waking up, and 1.0 to 2.3 ms in the last second.

| part of a program's row | share |
| --- | --- |
| sealing and signing, one bid at a time and so without vectors | 18% |
| the folder: sizes, the lock and two appends | 16% |
| waking threads: an instruction passes through about seven | 12% |
| event loops, TLS and sockets | 18% |
| planning | 9% |
| compiler and collector | 10% |
| receipts' certificates, checked once for the host | 2% |

The roofline is the sealing and one request, about 0.35 ms. The guess that sealing would be most of the cost was wrong, and the profile has no peak.

| change | by itself |
| --- | --- |
| One copy of a listing and its index in a process | live heap late in the day from 0.93 MB an account with 1,000 lots to 0.65 MB with 2,000 |
| Files are read once in a look, and not again after the process's own append | `Journal.unread` from 7.1% to 3.1% of the samples, on different mixes |
| `Trader.warmUp` practises once in a process | not measured. Each desk would have sealed 1,024 bids |
| Sealing many accounts' bids in one vector batch | not built. It could gain about 12%, and would add a thread's turn to every real trader's bid |
| A warm-up of its own | not built. The compiler takes 0.3 to 0.5 of a core for the first 30 s, which the rush wait leaves out, and 0.1 after that. It returns in the last seconds (12% of the samples), so the peak and the awards include cold code |

So the real day needs about 40 load hosts. The one with the busiest account then took 2.9 cores in its worst second. The summary gives each host's busiest second. Raw rows wait only for the cluster and an event loop, so a gap between their wait and the programs' also shows a full host.
The next gain is in `Trader`: fewer turns between threads, which would shorten a real trader's wait too.
