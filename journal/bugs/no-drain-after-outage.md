# Bids that had waited through an outage missed the close

**Found by** the simulated rush, and shown on real processes by an independent model tester of load.

**How it showed.** The quorum came back 1.5 s before the close. New bids counted, and 91 of 1,119 that had waited did not.

**Cause.** Each waiting bid slept for 215 ms to 3 s by itself. A receipt ended the client's outage and woke none of them, and the last sleep could end
after the close. Each try was a request of its own, so the tries together kept busy ports full. And since every validator had said `no_quorum`, a false
refusal after the outage cost a pause of up to a second.

**Fix.** Any receipt wakes the bids that wait, and they share requests. No wait steps over the last moment at which a try is sure to be in time.
A refusal never costs a pause. A receipt wakes a bid once between two of its own timers, or a bid that lacks room would be sent at every receipt.

| the simulated rush, 2 s without a quorum | before | after |
| --- | --- | --- |
| it ends 1 s before the close: the last second's longest wait | 892 ms | 702 ms |
| it ends 1.5 s before, and a packet costs 20 µs: waiting bids with no receipt at the close | 825 | 34 |
| the same, all bids | 1,347 | 254 |

**A second cause,** found by a model developer who read `Outage.gapNs`. The last try was 280 to 385 ms before the close at a 20 ms round trip, and over a second before it at 100 ms.
If the quorum returned after that, a client's waiting bids slept through the close while other clients' new ones counted. A bid that no validator holds now goes twice more,
at a half and at a quarter of that margin. That costs up to two more requests for each such bid.

| the simulated rush, 2 s without a quorum: bids missed, and those of them that one a second younger passed | before | after |
| --- | --- | --- |
| it ends 250 ms before the close | 302, 22 | 0, 0 |
| a packet costs 20 µs, and it ends 1.5 s before | 0, 0 | 0, 0 |
| the same, 1 s before | 20, 3 | 20, 3 |
| the same, 600 ms before | 298, 115 | 294, 118 |

**What is left.** In the last two rows the ports are too full to drain in time, and the bids that miss are not the latest. A validator that has no quorum, or has just started,
turns a bid away and keeps no place for it. Holding the bid would keep its place, but a client must still leave a validator that is cut off alone. That was not tried.

**Tests.** In `OutageTest`: `oneReceiptBringsBackMoreBidsThanARequestTakesAlong`, `noWaitStepsOverTheLastHalfSecondOfBidding` and `aBidThatWasTurnedAwayIsSentAgainIfTheQuorumReturnsInTheLastMoments`.
Two in `LastMomentsTest` show what is left, for an outage and for a restart, and are expected to fail.
