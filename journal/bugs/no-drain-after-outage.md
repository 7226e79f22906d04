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

**What is left.** The last row's ports are nearly full on a calm day, and need about 2 s to drain. If the outage ends 2 s before the close, none is missed.

**Tests.** `OutageTest.oneReceiptBringsBackMoreBidsThanARequestTakesAlong` and `noWaitStepsOverTheLastHalfSecondOfBidding`.
