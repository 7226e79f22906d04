# The real day with seven silent

## The problem

Three real days on which 7 of 21 validators went silent 3 s before the close missed 125, 405 and 94 timely bids. Their rush waits were 1.5, 4.4 and 20.8 s, and the last traders had their awards 7, 9 and 25 s after the result.
Some load hosts ran seconds late, and misses gathered at single hosts. Nothing was traced.

Two more such days, at 6bd8f80c with AVX-512, kept every machine's samples and each slow command's steps. They missed 51 and 21, with rush waits of 1.4 and 21.3 s, and the last awards after 4.1 and 10.2 s.
One machine that was shared with other work could not stand in for them: a day of 3,000 rows missed most of its bids there for lack of cores. So the evidence is those two days, and simulated time.

## What was found

| symptom | cause | evidence |
| --- | --- | --- |
| A rush wait of 21 s, and load hosts that ran late | **The day was listed before the load hosts were ready.** It had nothing to do with the close | 38 of 40 hosts logged that traders were not ready when bidding opened. The generator was up to 21 s late, and no program's wait in the last 5 s passed 2.5 s at the 34 hosts that had cores to spare. The earlier days' logs are gone, so for those it is a guess |
| Programs' and desks' misses gather at a few hosts | **Real processes were starting there** | 27 of the 28 were at hosts with at most 0.2 idle cores in the last 1.5 s. The median host had 1.2, and one that lost 1.1 cores to other tenants missed none. Each of those hosts also missed a process's bid |
| A cold command reads in 0.3 s, and stores its bid 1.4 s later, or never | **It asked seven validators for a receipt first,** that of an entry from another machine | The steps cluster at 0.35 s and at multiples of the 0.6 s for which a read waits for a silent validator. The path was found by reading, and the later traces show it |
| A cold command sends 3 s before the close, and is turned away | **A handshake with a silent validator held up the next ones** | Three commands on the two days. Simulated, 11 and 10 of 1,700 |
| Awards come late | **A client that took the cluster for slow waited 6.4 s at each silent validator** | By reading, and a scripted cluster. With a third gone, a cluster always seems slow |

## What was changed

| change | by itself |
| --- | --- |
| The last sixth of the load hosts have only the accounts that start processes. The rows and what is timely are the same | Not measured. The hosts with idle cores missed 1 of the 28. **It makes the day easier for the load hosts, and is no gain of the product's** |
| From 15 s before a close, one validator that has all the receipts ends a lookup | One request and no handshake, where it was at least seven and six. The price is that a liar can show a later copy's receipt, as for any bid that is sent twice. The folder then lists that later stamp for good, and the result still has the earlier one |
| A handshake that is overdue no longer counts as a hope, while the client has tried at most n-q validators | `RushWaits cold` with `-Dfrom=-3600`, seeds 1 and 2: 11 and 10 missed before, and none after. The slowest took 1.0 and 1.7 s |
| A wait for a result leaves a validator that sends no notice after 0.4 s, slow cluster or not. Lots and whole results now get that notice too | From 6.4 to 0.4 s for each silent validator. A cluster whose notices do take seconds gets up to eight requests from a client, with growing pauses |
| A page pings its validator just after the close, and leaves if another answers first | It has a new watch about 2 s after the close, and had none for up to 30 |

## On separate machines again

One day of each kind at 04dc35e3, with all of the above and much else. These machines had **only AVX2**, and there were 48 load hosts, all of them ready in time. So the difference from the two earlier days is not the product's alone.

| | 7 silent | calm |
| --- | --- | --- |
| missed: programs and desks; cold commands; processes; raw rows | 2; 8; 2; 0 | 110; 0; 1; 1 |
| of those, due at least 400 ms before the close, cold commands aside | 2 | 0 |
| rush wait, ms | 1,417 | 1,159 |
| results, s | 6.6 | 3.4 |
| awards after the result: half; 90%; all, ms | 166; 252; 1,281 | 144; 220; 859 |

| what the traces showed | change |
| --- | --- |
| Of about 4,000 commands, three met five or six silent validators in a row. The waits between dials doubled, so their reads began after 1.4 or 2.6 s, and one timely bid missed | The wait stays at 0.3 s. The sixth dial is now at 1.05 s, and the seventh at 1.35 |
| 32 lookups of the last 5 s took 1.4 to 8 s. Their first validator was silent or slow, or lacked a receipt, so seven were asked after all. Five commands sent nothing, and were not slow themselves. By all signs each had waited for such an earlier command for the same bid | In the last 5 s a read waits 0.6 s for receipts, and then leaves those entries in doubt |

Neither of these two changes has been measured on a whole day.

**The calm day's misses seem to be one validator's.** All 100 bids from between 400 and 250 ms before the close that had no answer until 300 ms after it had gone to validator 5. It had a collection and then 85 ms of work on the JVM's own thread, in the kernel by the look of it.
I guessed that its heap had grown. The one log that was kept, another validator's, shows growth only 4 s after the close. Its notices told of 400 to 520 ms, but a client copies only after 280. A standby would have covered those bids, and [the peak has none](standbys.md#on-separate-machines), since it is short of packets.

| not built | why |
| --- | --- |
| A copy at once if the notice tells of a longer wait than is left | With 7 silent that is every bid of the last 300 ms, at the worst moment |
| Waits for awards that begin long before the close | The 40,000 requests cost a survivor about 0.9 core-seconds of its opening. But an early one still needs a sign of life after the close, which is as many packets |
| A first poll of 8 s | If the result takes over 4.4 s, all renew their polls at once, which cost that day about 0.5 s. But a liar that sends a notice would hold a reader twice as long |

## Wrong guesses

- **The load host's collector, event loops or checks of certificates.** At the peak a host's two loops took 0.45 of a core, its checks 0.09, and its traders' own threads 1.0. None was near its limit.
- **The listing.** A first command must fetch it, and its reads have a lower priority. But a queue would not give steps of 0.6 s.
- **One validator for every lookup.** That would undo the guard against a later copy's receipt all day, for a gain that only the last seconds need.

## What stands in the way

With 7 gone every tick waits for the slowest of the other 14, and on these machines one of them always loses over a core to other tenants.
At the hosts with cores to spare, the programs' waits on the first day were these.

| seconds before the close | 5 | 4 | 3 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| median, ms | 108 | 107 | 252 | 321 | 306 |
| 99.9th percentile | 187 | 411 | 572 | 624 | 659 |

So **the target of 250 ms is out of a client's reach,** since the median is above it. The tail is a further 300 ms, in which a client's first bid after the fault finds its validator silent and goes elsewhere.
Validators could spare it that by telling all their clients of the fault. That is about 130,000 packets at the worst moment, and was not built.

`-Dorg.slf4j.simpleLogger.log.gavel=debug` on a load host logs each step of a bid that takes over 0.4 s and of a read that takes over 0.6, and each stall of the threads that its traders share.
