# Restarts

## The problem

Two validators with 6 million stored bids were started at the close, on four cores together. Results took 66 s.

## The roofline

The entries are 2.3 GB, which is one or two seconds of a good disk. Hashing their slots takes 0.9 s of a core, and filing them in the three tables about 12 s.
The tables take 2.1 GB, so a checkpoint of them would cost a start as much reading as the entries do. Four fifths of the bids come in the last 90 s, and each
changes pages all over the hash tables. So a checkpoint that is fresh enough to help would be written again and again during the rush. A start therefore files the bids again.

## What changed

The times are nanoseconds of processor time for each entry, in a profile of that restart. Other work kept the machine's load between 50 and 200, so compare only within a row.

| change | before | after |
| --- | --- | --- |
| filing all lanes in the order of their stamps, so that no link comes before its target | 270 for early links | under 100 |
| counting only the rows that exist. A full shard had put every row in mapped files from its first moment | 1.6 GB mapped, 4.8 GB resident | 0.5 GB and 3.7 GB |
| prefetching the book's cells, 64 entries at a time. This row is from a loop that ran nothing else | 910 to 1,140 | 660 to 890 |
| the same for the register, which then also lags less and reads less again | 3,320 | 2,320 |
| the same for the keys of the table of heads | 1,140 | 940 |
| [slabs](slabs.md) for the entries | 4.1 s of pauses | 2.0 s |

In a loop of their own, the register and the heads gained nothing from prefetching, so I first took it out. In a real process other threads empty the caches, and it pays.
Without those two rows, the restart went from 66 to 56 s.

## What did not help

Share work starts while the bids are still being filed, when most of what looks like a head is not one. Holding it back (ae499a78) saved a tenth of the shares' time, and
results came no sooner: 90 s against 85 s, on a busier machine.

## With four cores for each validator

Five validators with a quorum of four and 2,800 MiB of heap, one run each, with every answer checked:

| day | all are killed | missed bids | results after the close |
| --- | --- | --- | --- |
| standard | 20 s before the close | 0, with a rush wait of 7.6 s | 6.9 s |
| 6 million, at a level rate | 150 ms after the close | 0 | 30.0 s |

The target of 10 s is missed, and so is that of normal waits 5 s after a start. The earlier code's run of the second day did not end within the benchmark's limit, so it has no figure.

I had expected the reading and filing to be nearly all of a restart. They are 13.7 s of the 30. The start takes 6.4 s until the close entry, and the cold opening 9.9 s.
The two compilers take 15 s of the cores on the way. So even a checkpoint that cost nothing would leave about 16 s.
