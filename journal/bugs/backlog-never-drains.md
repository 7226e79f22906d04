# After a passing overload, the backlog kept the cluster from catching up

**Found by** a model that ran the whole day on one machine with shared connections. The host took cores away for a while, and 855,119 bids were missed, though the cluster used less processor time than on a good day.

**How it was shown.** One client sent 500,000 bids at once to four validators on five cores. They took 800 to 4,600 a second for 15 s, and 28,000 to 41,000 once the backlog was small.
Release 2.0.0 sank less far, to about 8,000. A backlog of 100,000 drained at once.

**Causes.**

1. A client sent all that it had, and every refused request again within a second. So the load grew with the backlog, and the validators spent their time on reading and refusing.
2. A validator refused an entry after a second, before its check and again before its batch. Past capacity each entry reaches its check just as that second runs out, so the check was then thrown away.

**Wrong guess.** The bounds on peers' signatures and waiting ticks. In a simulated rush whose 21 validators were paused at random for 5 s, they dropped nothing.

**Fix.** A client keeps at most 2,048 entries for each validator on their way in bursts, and the rest wait their turn (`Window`). A checked entry has a further second.

| one run each, on shared cores | slowest 3 s after the first, a second | all 500,000, s |
| --- | --- | --- |
| before | 836 | 42 |
| the second fix alone | 1,807 | 42 |
| both | 14,233 | 27 |
| both, from eight clients | 6,954 | 30 |

**Cost.** A file of more than that many bids goes in parts: 43,008 with 21 validators, and 8,192 with four. What is still waiting 3 s after the close is `Unknown`.
Each client has its own window, so very many clients with large backlogs can still be too much.

**Tests.** `WindowTest` and `EntryQueueTest`.
