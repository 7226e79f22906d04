# The figures before ticks

These are the measurements of releases 1.0.0 to 1.2.0, whose lanes kept a beat. Their machines were quicker than those of
[today's figures](../docs/performance.md), which has 1.2.0 again for comparison.

## The standard day on separate machines

21 virtual machines with 4 AMD EPYC cores (family 26, AVX-512) each, and 6 or 7 load machines with 4 or 8. The round trip between
any two was set to 20 ms and measured 23. Traffic went through tunnels that took a third of a core on each validator, and about
a whole one at the peak when accounts had their own connections. Speeds vary between such machines by up to a factor of two.

Each figure is one run of [`gavel rehearse` in parts](../docs/rehearsal.md#on-separate-machines), on new data, with every answer
checked. Validators had `-Xmx2300m` and peaked at 2.8 GB. CPU per bid leaves out [the warm-up](../docs/administrator.md#the-warm-up).
Its target is 1,500 µs, and that for missed bids is 0. [The journal](the-rush.md) says where the time goes, and
[Scaling out](scale-out.md) has the runs with several shards. Release 1.2.0 is 3a8a504, which has not run on separate machines. 82cc27a lacks
its last fixes, to fetching, refilling, the store's start and the commands. The other commits are 1.1.0 or just before it, and their rows come from other sets of machines.

### Accounts share connections

| case | commit | rush wait, ms | missed | results, s | CPU per bid, µs | targets |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 82cc27a | 226, 227, 223 | 0, 0, 0 | 2.9, 2.8, 2.9 | 1,476, 1,510, 1,522 | 250 ms, 3 s |
| calm, on the same machines between the last two of those | 0bb1f07 | 242 | 0 | 3.2 | 1,533 | |
| `liars`: 6, each with another lie | 82cc27a | 224 | 0 | 9.0 | 1,746 | 30 s |
| 3 liars, 3 old or empty disks, 8 at half speed for 70 s, and 3 killed, paused or cut off in the last 400 ms | 82cc27a | 578 | 0 | 11.5 | 1,828 | 30 s |
| a tenth of the bids unopenable | 2905ecf | 220 | 0 | 2.5 | 1,412 | 5 s |
| 3 send bad shares | 2905ecf | 228 | 0 | 2.6 | 1,435 | 5 s |
| 3 have wrong blinds | 8cc2a18 | 240 | 0 | 7.5 | 1,704 | 5 s |
| 7 killed 5 s before the close | 97c0d2c | 306 | 0 | 5.6 | 1,412 | 5 s |
| 7 paused 3 s before it | 2905ecf | 380 | 0 | 5.8 | 1,416 | 600 ms |
| exactly 14 up, one back from missing the rush | 2905ecf | 18,432 | 2,480 | 13.9 | 1,406 | 30 s |
| 3 liars, a wiped disk, 3 paused for 5 s, and the leader and one more killed around the close | 97c0d2c | 491 | 0 | 3.0 | 1,467 | 30 s |
| 6 stall as leaders, and have wrong blinds and bad shares | 97c0d2c | 224 | 0 | 10.4 | 1,440 | 30 s |

On the calm days the median wait was about 150 ms, and about 130 ms in the last seconds. The last safe moment was 100 to 140 ms before
the close. The machines matter more than the release: on another set, 1.1.0 had results in 2.1 to 2.3 s for 1,410 µs a bid.
With exactly 14 up there was no quorum for the last second, which is where those waits and missed bids come from.

### Each account has its own client and two TLS connections

| case | commit | rush wait, ms | missed | results, s | CPU per bid, µs | targets |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 97c0d2c | 421, 503, 419 | 34, 0, 0 | 3.3, 3.1, 3.2 | 1,678, 1,634, 1,635 | 250 ms, 3 s |
| 7 killed 3 s before the close | just before 2905ecf | 951 | 0 | 6.2 | 1,608 | 600 ms, 5 s |
| 7 paused then; the generator was up to 160 ms late | 97c0d2c | 1,170 | 5 | 8.4 | 1,620 | 600 ms, 5 s |
| 7 cut off then | 2905ecf | 692 | 0 | 6.5 | 1,636 | 600 ms, 5 s |
| 3 run a tenth of the time | 97c0d2c | 1,805 | 0 | 4.2 | 1,606 | 600 ms, 3 s |
| 3 have disks of 100 operations and 10 MiB a second | 97c0d2c | 452 | 0 | 3.0 | 1,615 | 600 ms |
| 1% of packets are lost, each way | 97c0d2c | 495 | 33 | 3.1 | 1,639 | 600 ms |
| one account sends 20,000 at once; the others waited 277 ms | 2905ecf | 451 | 0 | 3.3 | 1,641 | others 250 ms, its own 1 s |
| one account sends 5,000 forgeries a second | 2905ecf | 277 | 0 | 3.1 | 1,522 | 250 ms |

On the calm days the last safe moment was 240 to 300 ms before the close. Most seconds stayed under 210 ms. Those over 250 ms had a
burst of 3,000 bids from one account, or were among the last four.

### Three runs failed the check of stamps

At 97c0d2c, the runs with 6 that stall, with 3 slow validators and with slow disks failed `order`, and no other check. In 264, 9 and 7,708
rows a stamp was outside its bid's wait by more than the 100 ms allowed for clocks. Just afterwards the machines' clocks were 200 and
280 ms apart, and that commit's load generator could also misread its clock. Those three have not been repeated. In the eleven days
on separate machines since, with every clock within 13 ms of one machine's, every check held.

### The highest rate

One level rate up to the close, with shared connections. The target is 100,000 bids a second for 10 s, with a rush wait under 1 s.

| case | commit | rush wait, ms | missed | results, s | CPU per bid, µs |
| --- | --- | --- | --- | --- | --- |
| 100,000 a second for 12 s | 8cc2a18 | 506 | 0 | 6.9 | 934 |
| 140,000 a second for 12 s | 2905ecf | 751 | 0 | 13.1 | 900 |
| 190,000 a second for 10 s | 97c0d2c | 1,545 | 241 | 19.5 | 965 |

The rush wait passes 1 s between the last two rows, and throughput does not collapse. The validators' processors are the limit:
the waits fell to under 550 ms in the last five seconds, when share work gives way. The work left over is why results come late.

### Power cuts

A quarter day over 100 s, with release 1.0.0. No acknowledged bid was lost.

| case | rush wait | missed | results |
| --- | --- | --- | --- |
| 7 lose power 10 to 6 s before the close, and start again | 424 ms | 0 | 1.8 s |
| all 21 lose power 6 s before the close, and start again | | 63,066, sent while all were down | 16.7 s from the close |

## On one machine

All 21 validators and the load on one otherwise idle 32-core AMD EPYC virtual machine (family 25, with AVX2 and no AVX-512).
For each day, two commits ran alternately on new random data, and every promise held in each run. The [baseline](baseline.md)
carries only the smallest day.

    ./gavel workload day --scale 0.25    # or --scale 1, or --scale 0.005 --seconds 20
    ./gavel rehearse day --out record

| day | commit | rush wait, ms | missed | results, s | CPU per bid, µs | targets |
| --- | --- | --- | --- | --- | --- | --- |
| 7,500 bids in 20 s | 67b531d, the baseline | 10,437, 9,822, 11,321 | 5, 3, 8 | 9.6, 9.1, 10.5 | 86,959, 82,889, 90,816 | |
| the same | 3a8a504, 1.2.0 | 373, 270, 367 | 0, 0, 0 | 0.85, 0.77, 0.78 | 37,124, 35,113, 37,160 | |
| a quarter of the standard day | 0bb1f07, 1.1.0 | 239, **277**, **269** | 0, 0, 0 | 2.92, **3.14**, **3.50** | 3,638, 3,507, 3,634 | 250 ms, 3 s |
| the same | 82cc27a | **311**, 247, **302** | 0, 0, 0 | **3.07**, **3.23**, **3.36** | 3,630, 3,702, 3,722 | 250 ms, 3 s |
| the whole day | 82cc27a | 655, 310, 265, 346, 373, 350 | 0 in all six | 19.9, 16.9, 15.4, 17.6, 16.9, 16.0 | 2,054 to 2,347 | 30 s |
| the same | 3a8a504, 1.2.0 | 352, 339, 419, 1,649, 386, 317 | **269** in the fourth | 17.9, 18.5, 18.4, 26.0, 18.1, 14.1 | 2,023 to 2,538 | 30 s |

The quarter day misses both targets. Its rush wait may be a little longer than with 1.1.0, but the runs overlap. The whole day
meets its target for results. 1.2.0 has the quickest run and the slowest, and a median 1.3 s later than 82cc27a, so a small loss is not ruled out.
In both commits' fourth runs the host withheld 6 to 11% of the processor time. A validator peaked at 1.2 GB on the quarter day and 2.6 GB on the whole day, for which the machine needs about 56 GB.

The whole day fills this machine for its last ten seconds, so it can miss bids whenever the machine slows.
[The journal](one-machine.md) has more runs, and where the time goes. A lane's round costs every voter
the same however few bids it carries, so small days cost far more for each bid.

## Clients, bursts and overload

A thousand independent clients against 21 mock validators that give a receipt in 65 to 95 ms, at a 20 ms round trip, on a busy
machine. The harness is described in [the journal](hedging.md).

| 7 validators are | wait at 99% | at 99.9% |
| --- | --- | --- |
| well | 117 ms | 120 ms |
| killed | 212 ms | 283 ms |
| cut off | 394 ms | 488 ms |
| paused | 473 ms | 564 ms |

With `--own-connections` the load generator takes 120 to 200 µs of CPU for each bid, and two or more files for each account.

Past capacity a validator refuses as `BUSY`. Four validators, each held to one processor of an otherwise idle machine, with
10 s of `--steady` load, one run each:

| bids offered a second | 30,000 | 60,000 | 100,000 |
| --- | --- | --- | --- |
| acknowledged a second | 26,800 | 18,700 | 17,100 |

## Cases that were last run on the first version of ticks

One run each on 21 four-core machines, with a client for each account.

| case | commit | rush wait, ms | missed | results, s | targets |
| --- | --- | --- | --- | --- | --- |
in the rows where 7 vanish or lose power, where it is 250 ms. Each commit lacks some of 2.0.0's last fixes, and at fc5d4ef and before clients kept eight connections.
| validators are 20 to 40 ms apart and two are 80, on that day | 4ff8beb | 499 | 0 | 2.1 |  |
| all 21 lose power 20 s before the close and start again, on that day | 4ff8beb | 33,915 | 258,840 | 6.3 |  |
| 7 lose power half a minute before the close, and start again | 9a9d915 | 3,672 | 909 | 7.9 | 250 ms |
