# In a slow cluster, a liar that sat on bids drew more of them, and kept them

**Found by** `RehearsalTest.validatorsThatSitOnBidsAndAForgetfulNatCostNoBid` on four cores that other work filled, [after its first fix](sitters-corner-a-client.md). It is only partly mended.

**How it showed.** With a median wait of 2 to 3 s, bids from 8 to 11 s before the close missed it, while the same account's later bids counted.

**Causes.** Every request of that day was traced, beside three to six busy loops.

| rule | effect | now |
| --- | --- | --- |
| a validator that refused a request for a quick receipt ranked as busy | A sitter never refuses, so it ranked higher, and got the bid | It ranks as slow, and the one with fewer unanswered entries goes first |
| a held bid's next try waited for its timer, even once a later bid had a receipt | The timers follow the round trip, which starved cores stretch. One bid waited 6 s for its first copy | That receipt wakes it |
| that copy asked for a receipt within half the bid's age | The validator that had just served the later bid refused it | It asks for one within the bid's age |

**A wrong guess.** Only the last rule was blamed at first. Most of the time lost was in sending no copy at all.

**After the fix** that day still fails on such cores. Three runs of each build, in turn and beside four busy loops, had median waits from 1 to 5 s, which swamps any difference.
The new one missed 21, 4 and 195 bids, and the old 10, 64 and 230. Only the tests in simulated time show the gain.

**What is left.** A client with no later receipt cannot tell a sitter from its turn in an honest queue. Its copy is taken once the bid has waited twice as long as the cluster does, so a sitter costs it two waits.
Copying sooner would have most clients copy in every overload, which [once multiplied it](convoys-multiply-an-overload.md). TypeScript's client has the same rule, and no later bid wakes a held one there.

**Cost.** A bid that waits in a slow honest queue is copied sooner when a later one has got in elsewhere.

**Test.** `SlowSitterTest`, whose last case is expected to fail.

## Measured again for 6.0.0

The day failed once more, with 214 bids passed over. It was then run in turn with 5.0.0, on eleven cores that other work shared, with every request traced.

| machine's load | 6.0.0: median wait, missed, passed over | 5.0.0: the same |
| --- | --- | --- |
| about 155 | 5.2 s, 203, 122 | 6.2 s, 468, 121 |
| about 160 | 4.1 s, 43, 27 | 1.2 s, 0, 0 |
| about 135 | 0.5 s, 0, 0 | 1.5 s, 1, 0 |
| about 125 | 5.9 s, 404, 155 | 1.7 s, 9, 0 |
| between 70 and 120 | 2.8 s, 93, 59 | 1.6 s, 4, 1 |
| four pairs, at 55 to 110 | 0.1 to 0.4 s, 0, 0 | 0.2 to 0.4 s, 0, 0 |

In the five rows with failures 6.0.0 ran first, while the load was falling. In two pairs that ran at the same time, it passed over 514 and 499 bids, and 5.0.0 158 and 242.
So 6.0.0 may suffer more, and these runs cannot say.

The cause is the one that is left above. The traces identify 340 of the 363 bids that 6.0.0 passed over in the table, and all 340 had gone to a sitter. For 5.0.0 it was 98 of 113.
Many had no copy at an honest validator until the last 2 s, if at all.

| suspect | evidence against it |
| --- | --- |
| [replacing silent connections](../dead-connections.md) | The four failed runs had 3 to 13 such handshakes before the close, and one replacement in all. With the watch taken out, a more starved run passed over 566 bids |
| dated bids need the validators' time | The load dates each row from the close, as it did in 5.0.0 |
| a change in the policy | The rest of `client.policy` is as it was in 5.0.0 |
