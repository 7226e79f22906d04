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

## The compilers, and an ahead-of-time cache

On the standard day the two compilers take about half of a restart's processor time. `benchmarks/restart.py` ran five validators with four AVX-512 cores each, on a level day of 1.5 million bids.
The variants ran in this order, three times. The figures are seconds from the launch until the last validator listened, and until it had the result.

| variant | first | second | third |
| --- | --- | --- | --- |
| as it is | 3.7; 12.7 | 3.5; 9.7 | 2.8; 8.4 |
| an ahead-of-time cache of classes | 2.7; 10.0 | 2.2; 7.8 | 2.1; 7.9 |
| the same with method profiles | 2.6; 9.4 | 1.9; 7.3 | 2.3; 7.7 |
| the usual compile thresholds for the core | 3.8; 10.5 | 2.9; 8.3 | 2.9; 8.5 |
| `Tier3DelayOn=5` | 3.6; 10.8 | 2.9; 8.8 | 3.0; 8.6 |
| `Tier4LoadFeedback=1` | 3.4; 10.9 | 2.8; 8.5 | 2.7; 8.3 |
| one optimising compiler, and not two | 3.6; 13.1 | 3.1; 10.1 | 2.8; 9.6 |

The first row is slow in the first two rounds, probably because it ran first, beside other JVMs that were starting. Against the three rows of flags, the cache saves about a second, nearly all before the process listens.
I had expected the profiles to save most of the compiling. The optimising compiler still took 9.6 to 12.8 s, since a profile only lets it begin sooner. Halving that compiler costs more than it frees, so its work is needed.

**The target of 6 s is missed, and no cache is built.** That second is the most it could give, since this cache was trained on a real restart. It needs a training run for each installation and each Java, with vectors off,
and a folder of code that the service may write. At 8.4 s the steps are 2.8 to listen, 0.4 to the close entry, 3.3 to read and file the bids, 0.3 for the shares and 1.6 from the hold to the result.
Every share waits for the filing, because a bid is a head only if no later one links to it.

The start is one thread's: the JVM and the config take a fifth of it, keys and certificates a third, the store an eighth and the ledger a fifth. Checking the signed jars of the certificates' library on another thread
gained nothing in twelve pairs on a busy machine, at 3.30 s against 3.31, and was reverted.
