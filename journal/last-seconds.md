# Less to do in the last seconds

## The problem

A calm real day should leave a whole core of four idle in its last second, with a rush wait of 250 ms, and the fourfold day should miss half as many bids as on 6.0.0.
**None of the three has been shown.** This entry has the count, three changes, and what stands in the way.

## The count

This is one calm real day at 97b86d4a, on 21 four-core machines with AVX-512. The median validator's last second had 2.26 cores computing, 0.97 in the kernel and 0.58 idle.
The tunnels took 0.85 core. The rest is from three validators' profiles of the last 3 s, in which the process used 2.2 cores.

| step | % of the process | does the protocol need it? |
| --- | --- | --- |
| shares, folds and combinations, made ahead | 32 | yes, but only in spare time: `SpareCores` lets them fill all but a sixth of the cores |
| rolls | 11 | far less, as [their own work](roll-calls.md) then showed |
| the bids' thread | 8.6 | a request, a notice and a receipt are three system calls. Decoding the query five times was 0.7 |
| signatures of six other lanes | 5.7 | yes |
| filing, heads and the register | 4.8 | yes |
| the links, and the store | 4.6; 2.1 | yes |
| signatures and proofs of its own bids | 4.5 | yes, but about half is the fixed cost of four small sums in each tick |
| reading the peers' ticks: signatures, trees and the index | 4.4 | yes |
| handshakes and accounts' proofs | 3.2 | |
| the collector | 3.0 | |

Across those rows, waking and sleeping by futex are 2.0%, calls through interfaces 2.7%, and the chains of doublings that end each sum 1.7%. No step that could go is over 1%, apart from the rolls.

So **the idle core is a matter of `SpareCores`, and not of the work.** Without shares made ahead, 1.4 cores would be idle. Leaving a quarter idle [cost 0.7 s of the results](spare-time.md#why-niceness-was-not-enough) and did not shorten the waits, so it stays a sixth.

## Checks that tripled under load

Seven validators check each lane's signatures, and the other 14 take their word. If any of the seven was half a second late, all 14 checked the lane themselves.
On full cores every checker is late, so everyone checked everything, oldest first, and nobody's word came in time again. At 115,000 bids a second with AVX2, those checks were 27% of the process.

Three rules replace that, and they were measured together.

- The 14 stand in one at a time, a quarter of a second apart, in the order that follows the checkers.
- A process that cannot keep up takes its own share of the lanes first.
- A backlog goes in jobs of up to 4,096 signatures, in which more keys repeat.

Liars that withhold their word now delay a lane's filing by up to 1.75 s, where it was 0.5. No vote waits for that, and after the close nobody waits for word.

The first trial had 21 validators in one JVM on three cores, with a clock eight times slower, and 42,000 to 50,000 bids a second. Jobs could then have 8,192 signatures. It is one run each, on a machine that others kept busy.

| | before | after |
| --- | --- | --- |
| batches taken on word, 4.5 to 3 s before the close (at best 67%) | 32% | 60% |
| the cut's batches are checked, ms after the close | 2,326 | 1,796 |
| results, ms | 11,095 | 10,815 |
| missed | 1,021 | **7,323** |

The second was `benchmarks/overfull-day.py --peak 90000 --heap 30g --lead 10 --seal 10 --jvm-flag=-XX:UseAVX=2`, on 32 idle AMD cores without AVX-512, in turn. There the checks also gave way to slow receipts from 5 s before the close, and not from 2.

| 594,000 bids | before | after, and giving way sooner |
| --- | --- | --- |
| missed | 4,784; 7,370; 7,355 | 4,861; 5,177; 8,748 |
| rush wait, ms | 2,441; 2,302; 1,396 | 1,523; 1,303; 1,413 |
| the cut's batches are checked, ms | 2,050; 1,801; 1,013 | 1,053; 1,035; 1,062 |
| results, ms | 9,487; 9,399; 6,905 | 8,476; 7,796; 8,031 |
| the wait for the host's cores, s | 19.0; 7.4; 0.7 | 3.2; 2.6; 5.3 |

**The misses did not fall.** The two runs that fell a second further behind were the old rule's, but those two also waited longest for the host, and its quietest run had the quickest results.
The three rules stay on the strength of the count of batches. Giving way sooner was meant to save bids, saved none that could be seen, and was reverted.

## A lone secret

The rush wait is set at the load hosts. On that calm day the median one had 325 ms and the whole day 1,613, from hosts that had lost over a core or had a burst. Sealing and signing single bids was 13% of a load host's time, all in plain longs.

`SpreadTable` gives each lane some of one scalar's windows, and a seal's five points share two inverses. The machine's speed varied twofold, so these are multiples of the time that checking one signature took in the same run, about 125 µs.

| one alone, two runs each | AVX2: before | after | AVX-512: before | after |
| --- | --- | --- | --- | --- |
| a seal | 1.82; 1.55 | 0.92; 0.93 | 1.36; 1.37 | 0.61; 0.46 |
| a signature | 0.35; 0.26 | 0.19; 0.15 | 0.27; 0.29 | 0.12; 0.10 |

The shared inverses by themselves took a quarter off a seal with AVX-512, and nothing with AVX2.
I had expected to save 7% of a load host. On the next full-size day, which had faults and other machines, one host's sealing was 10.6% of its profile where it had been 13.7.
The multiplications fell from 8.9 to 5.0, and the encoding stayed at 2.2.
`TimingLeaks`, for 3 s a case, gave the new path a largest |t| of 1.8. The table costs about 150 KB for each of a process's three bases.

## The query

A bid's route decoded its query again for each parameter. A thread now keeps the last one that it decoded. On two full-size days with restarts, that step was 1.03% of a validator's last 3 s before, and 0.17% after.

## Counted, and not built

| idea | % of the process | why not |
| --- | --- | --- |
| one sum for an arriving bid's signature and proof | 0.5 | a forgery would cost a sum more, and one batch in eleven has one |
| find a lone forgery by a second sum | 0.5 | only rehearsals have so many |
| check a tick's arrivals in one go | 1 | it would be on the core's thread, and outlast the sync with AVX2 |
| send and read datagrams several at a time | 0.6 | most of their cost is in the kernel's path for each |
| no notice when there is a standby | about 2, with the tunnels | the peak has few standbys |
| touch a growing heap's pages ahead, on the fourfold day | [0.45 core](overload.md#four-times-the-day) | Java has no call for it, and filling the heap sets off marking. **It is the largest that is left for that day** |

## Wrong guesses

- That packets and wakings between peers had something left to give. The links are 4.6% of the process, and a tick is one packet to each.
- That the tripled checks cost bids. While receipts are slow they have one worker at a low priority either way, so they cost the results.
