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

**A third cause.** In the last two rows the ports are too full to drain in time, and the bids that miss are not the latest. A validator that had no quorum, or had just started,
turned a bid away and forgot it. Holding the client would not do, since it must leave a validator that is cut off alone. So the validator now answers at once and keeps the entry (`KeptPlaces`).

A waiting bid visits about five validators, and [an earlier attempt](old-bids-overtaken.md) in which all of them held it made things worse. So the client asks for it, with `keep`, until one has it.
It asks only in the last 6 s. Before that its own next try is in time, and a bid that was given up hours ago should not turn up.

| the simulated rush of 1,908 bids: missed, and passed over | before | kept, with their true ages | kept, as if they arrived at the return |
| --- | --- | --- | --- |
| the outage ends 150 ms before the close | 54, 3 | 397, 0 | 9, 3 |
| a packet costs 20 µs, and it ends 1 s before | 23, 6 | 8, 0 | 1, 0 |
| the same, 600 ms before | 792, 294 | 781, 3 | 196, 37 |
| the same with another seed | 288, 102 | 515, 4 | 52, 0 |

The middle column was my first form. Its order is the best, but more bids miss. Most likely the lanes took the old entries for an overload and waited for each other.

**Cost.** A kept entry and its client's next try can land in two lanes. Those rushes stored 2,350 to 2,950 entries, where they had stored 1,910 to 2,060.
A validator that is still recovering keeps nothing, and nor does one on 4.0.0. The TypeScript client does not wait through an outage, and does not ask.

**Tests.** In `OutageTest`: `oneReceiptBringsBackMoreBidsThanARequestTakesAlong`, `noWaitStepsOverTheLastHalfSecondOfBidding` and `aBidThatWasTurnedAwayIsSentAgainIfTheQuorumReturnsInTheLastMoments`.
For the third cause: `oneValidatorIsAskedToKeepEachWaitingBidAndOnlyInTheLastSeconds`, two in `LastMomentsTest`, and `ClientPolicyTest.nearlyAllBidsThatWaitedCountIfTheQuorumReturnsInTheLastMoments`.
