# On a slow cluster, old bids missed the close while later ones counted

**Found by** the check of the promises, and shown on real processes by an independent model tester of load.

**How it showed.** With the validators starved, bids sent 20 s before the close did not count and later ones did. The rehearsal printed "Every promise held".

**Causes.**

1. A lane answered `busy` while any of its receipts was 600 ms late. Once every receipt took that long, all lanes were shut most of the time, though
   a tick costs the same whatever it carries. The refused bids went round and were proposed in several lanes.
2. A bid that was turned away waited up to 3 s by itself, while the same client's next bid went at once.
3. The checker failed a day for missed bids only if all were missed.

**Fix.** A lane that is always slow may wait longer for a receipt before it counts as stalled. At first that had almost no bound, [which was a bug](slow-lanes-stay-open-in-an-overload.md). A client's waiting bids go along with whatever
it sends next, the oldest first (`Backlog`, `Convoy`). The checker fails a day on which a bid was passed over (`PassedOver`).

| the simulated rush, with 200 ms between validators | before | after |
| --- | --- | --- |
| bids due over 1.6 s before the close that had no receipt by then | 469 | 0 |
| requests that a core took, for each bid | 2.45 | 1.03 |

The two changes were not measured apart.

**What is left.** A validator does not know a bid's age, so between clients there is no order. That matters only once the machines cannot take all
the bids. Seven cold validators and their load on two shared cores, slowed to 15%, take under a tenth of a day of 15,000, before and after, and the rehearsal now fails that day.
On six cores they took 9,070, nearly in order: all but a few of those sent until 7 s before the close, and none of the last 3 s. Even so 246 were passed over.
With those cores to themselves, no bid that was sent over 3 s early was missed, in two runs.
A client could state a bid's age, but nobody can check it, so any sender could go first. Holding refused entries at the validator would order them, but each client sends copies to eight, and all eight would check them.

**An attempt** did that: a lane that was stalled or cut off held its entries for up to 4 s, in their order, and did not refuse them. `LastMomentsTest.aBidThatWasTurnedAwayGoesAheadOfAnotherClientsLaterOne` then passed.
It was tried on a simulated rush with nearly full networks, which lost its quorum from 2.5 s until 1 s before the close. Without it, 221 of 1,908 bids were missed. With it, 883 had no receipt at the close and 523 half a second
later. That run was stopped there by its time limit, so its final count is not known. The attempt was dropped. It orders bids only at one validator, and [deep lanes](slow-lanes-fill-with-copies.md) had meanwhile been shown to make an overload last.

**Cost.** A slow lane keeps more clients waiting on it. A request in an outage may carry 64 entries, and is answered whole.

**Tests.** `TimelyReceiptsTest.aLaneWhoseReceiptsAllTakeASecondKeepsTakingBids`, `OutageTest.aNewBidTakesTheWaitingOnesAlongAndGoesBehindThem`
and `CheckerTest.aBidThatIsPassedOverForALaterOne`.
