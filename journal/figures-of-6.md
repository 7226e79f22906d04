# Figures of 6.0.0

[Performance](../docs/performance.md) has the present ones, and the method.

The validators have 21 virtual machines, each with 4 AMD EPYC cores, and the round trip between any two is 20 ms. **Only 3 or 4 of the 21 had AVX-512,** so every quorum ran at the pace of AVX2.
Another 14 machines make the load. The real day has 48, of which 8 run only the 50 accounts that start real processes.
Traffic passes through tunnels that use the machines' own cores, and some machines lose half their time to other tenants. Each table below had its own group of machines, and groups differ by up to two times.
6.0.0 was at commit a0b84c4b. The journal shows [where the time goes](where-the-time-goes.md), phase by phase, and has runs with AVX-512, whose results came sooner.

## The real day

Calm days and silent ones alternated on one cluster. 5.0.0 cannot play this day.

| three runs of each | calm | 7 go silent 3 s before the close | target |
| --- | --- | --- | --- |
| missed bids | 0; 0; 0 | 70; 0; 5 | 0 |
| of those, cold commands' | 0; 0; 0 | 0; 0; 3 | 0 |
| rush wait, ms | 615; 558; 881 | 1,141; 834; 930 | 250 |
| the same at the median load host | 332; 340; 310 | 624; 739; 621 | |
| median wait, ms | 111; 113; 110 | 116; 113; 114 | |
| requests for a program's bid, with its standby | 1.71; 1.69; 1.71 | 1.67; 1.71; 1.55 | 1.2 |
| a cold command's slowest 1%, s | 0.84; 0.86; 0.83 | 1.41; 1.05; 1.09 | 1 |
| the same as a real process | 1.6; 1.6; 1.8 | 2.5; 1.9; 2.7 | 1 |
| time to results, s | 2.5; 2.2; 2.1 | 4.4; 4.0; 3.7 | 1; 1.5 |
| all verified awards after the result, s | 0.51; 0.70; 0.81 | 0.51; 2.3; 11.0 | 1 |
| CPU per bid, µs | 1,797; 1,811; 1,735 | 1,818; 1,747; 1,637 | 1.25 times the bare day's |

Every answer was right. On the last silent day one cold command's bid was passed over for later ones, which fails the check of progress. Of the 70 misses, 69 were at one load host whose cores were full.
Slower machines miss bids on a calm day too: [112 in one run](where-the-time-goes.md#the-ninth-question) with no AVX-512 at all, on a slightly earlier build.

## The standard day

The two releases alternated on the same machines and rows, three times each. Every promise held on all twelve days.

| calm day | 5.0.0 | 6.0.0 | target | [roofline](../docs/performance.md#the-roofline) |
| --- | --- | --- | --- | --- |
| missed bids | 0; 0; 37 | 0; 196; 362 | 0 | 0 |
| rush wait, ms | 290; 329; 852 | 260; 1,282; 1,851 | 150 | 110 |
| the same at the median load host | 290; 320; 299 | 234; 238; 255 | | |
| median wait, ms | 100; 102; 112 | 101; 111; 108 | | 62 |
| time to results, s | 3.5; 3.4; 3.6 | 2.0; 2.1; 1.9 | 1 | 1.3 |
| CPU per bid, µs | 1,526; 1,526; 1,586 | 1,465; 1,470; 1,450 | lower | 350 |

On the three days with misses, one load host lost 2 of its 4 cores to other tenants. It had all the misses and set the rush wait. It fared worse with 6.0.0, so **the new client may need more of a starved machine.**

| 7 go silent 3 s before the close | 5.0.0 | 6.0.0 | target | roofline |
| --- | --- | --- | --- | --- |
| missed, of the bids due 400 ms before the close | 54; 1; 1,072 | 0; 0; 1 | 0 | 0 |
| their rush wait, ms | 1,167; 676; 2,163 | 480; 527; 591 | 280 | 250 |
| time to results, s | 6.5; 6.1; 7.7 | 3.2; 3.4; 4.5 | 1.5 | 1.7 |
| CPU per bid, µs | 1,469; 1,425; 1,480 | 1,346; 1,366; 1,408 | lower | |

## Heavier days

Each cell is **one run**, and gives the missed bids, the rush wait and the time to results.

| day | 5.0.0 | 6.0.0 | target |
| --- | --- | --- | --- |
| 0.5% of packets lost, and 5 ms of jitter | 0; 420 ms; 3.7 s | 0; 328 ms; 2.2 s | 0; 300 ms |
| 60 desks' books of 5,000 rows, with 7 silent | one book; 692 ms; 3.8 s | 0; 658 ms; 1.1 s | 500 ms; 2 s |
| 6 million bids, on shared connections | 325,232; 5,501 ms; 12.9 s | 224,375; 3,152 ms; 10.5 s | 0; 400 ms; 5 s |

With lost packets the median load host had 368 ms on 5.0.0 and 391 on 6.0.0, so that day's wait is no better. On the largest day the cores are full for the last 10 s, and 6.0.0 passed over 111 bids.
With AVX-512 an earlier build [missed 32,513 of it](where-the-time-goes.md#the-eighth-question).
