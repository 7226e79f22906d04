# One budget for reads

## The problem

On 21 four-core machines, a day on which every account also read missed 50,220 bids. Some waited over 100 s, though the median validator had 1.4 cores idle, and seven reads in ten got no quorum.

## The cause

That day needs 14 connections for each of 40,000 accounts, or 26,700 at each validator. A process there may open 20,000 files, so it has 18,500 places. Three rules then fed each other.

1. A full table gave each newcomer an older account's place. Every client lost its connections in turn, the ones that it bid on too, and its next bid needed a handshake.
2. Handshakes waited in order, and the oldest was the one to be displaced or given up. So the thread worked on those that were about to end.
3. That thread and the reading thread rested by how long receipts took, whether or not any core was busy. A calm receipt takes 100 ms, so reads never had over half of a core, and under strain an eighth.

That day's record was not kept, so this is from the code, the arithmetic and a small copy. In the copy, only a limit on the validators' files turned a tail of 1.5 s into one of up to 12 s, while the median stayed under 100 ms.
The load hosts have the same limit, and may have run out too. No run tells the two apart on the large day.

## What was built

| change | why |
| --- | --- |
| `ReadBudget`: each queue of reads, handshakes or pushes has a share, and is charged its threads' time | Nothing had bounded their sum. Shares that want little never wait, so a flood of exports cannot delay a handshake |
| `CoresForReads`: the budget is half of what bids leave, or the idle cores less a quarter, and at least an eighth of all. While receipts take over 200 ms, or bids are being opened, it is only those idle cores, and at least a sixteenth | It measures the thing that is short. With no bids about there is no limit |
| A connection that has proved an account and had a receipt outranks one that has only proved it. Among equals the incumbent stays | Readers then displace only each other |
| The newest handshake at an address goes first | It is the one whose client still waits. A trader also gets past a pile of strangers' handshakes |
| The exchange's orders have a queue of their own to the core | They had shared the reads' |

`Rests`, `HandshakeTurns`, the strangers' rests and the reading thread's gathering are gone.

## The figures

Four warm validators shared 10 cores of an EPYC without AVX-512, and the load had 6. 3,600 accounts all read around 30,000 bids in 25 s (`--validators 4 --threshold 3 --scale 0.02 --accounts 3600 --seconds 25 --seed 8207 --reading-programs 100`, with `--own-connections`).
*Full* is `ulimit -n 3370` for the validators, which gives them as large a part of the places that are wanted as the large day had. Before is 3a8ab191, and after is that with these changes alone. They ran in turn, and were not measured apart.

| | rush wait, ms | missed | a read's median, ms | first reads with no quorum | the host kept the cores waiting, s |
| --- | --- | --- | --- | --- | --- |
| enough places, before | timed out; 1,479; 1,784 | 440; 0 | 32; 10 | 0; 0 | 1,139; 529; 202 |
| after | 476; 356; 2,053 | 0; 0; 0 | 3; 3; 6 | 0; 0; 0 | 112; 76; 190 |
| full, before | timed out; 3,092; 12,091 | 957; 58 | 55; 15 | 772; 814 | the same runs |
| after | 473; 1,284; 7,307 | 10; 190; 76 | 4; 5; 10 | 19; 418; 991 | the same runs |

The host was far busier during two of the runs before, so only the last pair compares fairly. It shows quicker reads and a shorter tail, and no fewer missed bids. One run after passed four bids over.
**So a full table still costs bids.** An account that comes when all places are taken stays a stranger until its first receipt, and that bid needs a handshake. What removes the case is that [a trader now reads from one validator](../docs/architecture.md), and keeps five connections.

An earlier try had 21 cold validators on 32 cores. All three of its settings collapsed alike, so it showed nothing.

With 200 strangers reading shares at each of four cold validators on four shared cores (`--faults share_readers --scale 0.01 --seconds 30`), the last safe moment was 700 ms before the close at 3a8ab191, and 760 ms with the budget.
The median wait was 194 and 366 ms. That is one run each, before the smaller floor. So such a flood costs about what it did, and no run shows that it costs no bid.

## A real day on starved validators

The first real day on separate machines collapsed. Reads and handshakes stayed at their floor of half a core, and their packets cost more than that again, so the floor was halved for when receipts are slow.
Most of the cure was in the clients, which now dial and ask less when answers are slow. `benchmarks/starved-day.sh CORES 8-31 --validators 10 --scale 0.03 --accounts 2600 --seconds 32` shows them together, on an EPYC without AVX-512.
All ten validators share those few cores from 30 s before the close. Each cell is one run, with a seed for each row. Before is 994f88ad, and after is 06eb5601.

| cores | | missed of 45,000 | rush wait, ms | results, s | dials a second: before the close; most | passed over |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | before | 287 | 1,085 | 5.2 | 197; 703 | 5 |
| 4 | after | 195 | 851 | 3.1 | 134; 693 | 0 |
| 3 | before | not over in 150 s | | | | |
| 3 | after | 1,010 | 1,497 | 8.5 | 201; 1,322 | 3 |
| 2 | both | not over in 150 s | | | | |

A run that ended took 131 to 138 s, most of it the warm-up, so those that were stopped were at least 12 s slower. With three cores, nearly all that missed were due in the last 700 ms, and the dials fell back within 3 s of the close.
**It is not shown that half as much again as the capacity degrades gently:** the capacity was not measured, and two cores gave no figure. One machine also has no tunnel, whose cost for each packet fed the real storm.

## Ten times the readers, and a flood

Four cold validators shared 8 cores of a quiet EPYC without AVX-512, and the load had 24, at d923b385. The day had 60,000 bids in 32 s:
`JVM_FLAG=-Dgavel.cold=true benchmarks/starved-day.sh 0-7 8-31 --validators 4 --threshold 3 --scale 0.04 --seconds 32`, with seeds 310 and 311. `COMMANDS=10` has ten times the rows come by cold commands,
and `--faults strangers` gives each validator 200 connections that read shares and 64 that shake hands without end.

| | missed | programs' median, ms | their rush wait | cold commands' 99% | results, s | dials a second, at the most |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 0; 0 | 37; 32 | 653; 634 | 678; 613 | 1.2; 1.0 | 153; 108 |
| ten times the commands | 1; 0 | 47; 36 | 793; 535 | 958; 605 | 1.9; 1.6 | 1,386; 1,182 |
| strangers | no figure; 0 | 72 | 598 | 1,112 | 1.5 | 1,988; 2,310 |

The one miss was a real process's, due 2.1 s before the close. The first run with strangers was ended by the benchmark's limit of 120 s, after its close. The second took 118 s.
So a flood doubles the usual wait and cost no bid here. The validators had cores to spare, and one machine has no tunnel. On full machines it is not shown, and `StrangersTurnsTest` still has two marked cases.
Ten times the *watchers* was not played, since a load host may not open that many files.

Handshakes, signatures and extracts [now go first](cold-commands.md), which lets a flood of them take an eighth of the cores where it took a sixteenth.

## Options that were not built

| option | why not |
| --- | --- |
| a fixed 0.2 core that shrinks with the strain | it is the old fault: receipts are slow for many reasons besides reads, and cores stand idle meanwhile |
| one gate where a request enters | a read's cost is known only afterwards, so a burst of dear ones would all get in |
| one bucket for all kinds | a 50 ms export would hold up every handshake for 100 ms |
| a limit on accepting | the kernel's queue is in order, and drops the newest |

## What is outside the budget

Accepting a socket, and decrypting and answering a known connection's request on the bids' event loop. Those take idle time away, and so shrink the budget, but only down to its floor.

## The budget in 6.0.0

Handshakes, reads and pushes share one *budget* of processor time. While there are bids, it is half of what they leave, or the idle cores if that is more. While receipts are slow, and during an opening, it is only the idle cores.
It is never under a sixteenth of the cores. Handshakes and rolls go first and can always have an eighth, since a new command's bid waits for them. But a process that half of its peers say is holding up their receipts keeps only a 32nd of a core, so new clients go elsewhere. Other kinds of read have equal claims, so a flood of one delays only that kind.

A connection that has bid outranks one that only reads, and the newest handshake goes first.

## Tests

`ReadBudgetTest`, `CoresForReadsTest`, `ConnectionTableTest` and `HandshakeStormTest`.
