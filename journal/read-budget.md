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
| `CoresForReads`: the budget is half of what bids leave, or the idle cores less a quarter, and at least an eighth of all | It measures the thing that is short. With no bids about there is no limit |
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

## Options that were not built

| option | why not |
| --- | --- |
| a fixed 0.2 core that shrinks with the strain | it is the old fault: receipts are slow for many reasons besides reads, and cores stand idle meanwhile |
| one gate where a request enters | a read's cost is known only afterwards, so a burst of dear ones would all get in |
| one bucket for all kinds | a 50 ms export would hold up every handshake for 100 ms |
| a limit on accepting | the kernel's queue is in order, and drops the newest |

## What is outside the budget

Accepting a socket, and decrypting and answering a known connection's request on the bids' event loop. Those take idle time away, and so shrink the budget, but only down to its floor.

## Tests

`ReadBudgetTest`, `CoresForReadsTest`, `ConnectionTableTest` and `HandshakeStormTest`.
