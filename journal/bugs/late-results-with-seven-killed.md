# With a third killed at the peak, results took over 30 s on a machine that lost its cores

**Found by** a model that timed the whole day with 21 validators on one machine. 3.0.0 took 23 to 56 s, and 2.0.0 took 19 to 22. It did not repeat on smaller days.

**The guess** was that 3.0.0 had added a wait or repeated work to the close or the opening. Reading its changes there found neither. The releases then ran in turn, with six validators and the load
on four cores, and two killed 3 s before the close (`kill_spare_late`, seed 7). Each figure is one run.

| | 2.0.0 | 3.0.0 |
| --- | --- | --- |
| 150,000 bids in 40 s: results, s | 4.1; 3.8; 3.4 | 3.3; 3.7; 3.2 |
| CPU per bid, µs | 1,008; 1,005; 1,003 | 999; 1,008; 970 |
| 450,000 bids in 60 s: results, s | 8.2; 9.9 | 6.6; 7.4 |
| CPU per bid, µs | 536; 558 | 529; 537 |

The larger day first showed [another bug of 3.0.0](leftover-entry-holds-the-window.md), which cost bids and not time. Its figures here are from after that fix, when less other work shared the cores.
Before it, and in turn with 2.0.0, results took 7.3 and 9.7 s.

**Likely cause.** Share work gets only the time that receipts leave, and what is left of it at the close decides when results come. So whatever takes the cores during bidding delays them.
3.0.0's three whole days took 23, 34 and 56 s while other tenants took 92, 459 and 2,122 s of processor time. That is not proved to be all of it: these runs had fewer validators and smaller heaps.

**Test.** None, since nothing was changed.
