# In a slow cluster, a liar that sat on bids drew more of them, and kept them

**Found by** `RehearsalTest.validatorsThatSitOnBidsAndAForgetfulNatCostNoBid` on four cores that other work filled, [after its first fix](sitters-corner-a-client.md). It is only partly mended.

**How it showed.** With a median wait of 2 to 3 s, bids from 8 to 11 s before the close missed it, while the same account's later bids counted.

**Causes.** Every request of that day was traced, beside three to six busy loops.

| rule | effect | now |
| --- | --- | --- |
| a validator that refused a request for a quick receipt ranked as busy | A sitter never refuses, so it ranked higher, and got the bid | It ranks as slow, and the one with fewer unanswered entries goes first |
| a held bid's next try waited for its timer, even once a later bid had a receipt | The timers follow the round trip, which starved cores stretch. One bid waited 6 s for its first copy | That receipt wakes it |
| that copy asked for a receipt within half the bid's age | The validator that had just served the later bid refused it | It asks for one within the bid's age |

**A wrong guess.** The lead blamed only the last rule. Most of the time lost was in sending no copy at all.

**After the fix** that day still fails on such cores. Three runs of each build, in turn and beside four busy loops, had median waits from 1 to 5 s, which swamps any difference.
The new one missed 21, 4 and 195 bids, and the old 10, 64 and 230. Only the tests in simulated time show the gain.

**What is left.** A client with no later receipt cannot tell a sitter from its turn in an honest queue. Its copy is taken once the bid has waited twice as long as the cluster does, so a sitter costs it two waits.
Copying sooner would have most clients copy in every overload, which [once multiplied it](convoys-multiply-an-overload.md). TypeScript's client has the same rule, and no later bid wakes a held one there.

**Cost.** A bid that waits in a slow honest queue is copied sooner when a later one has got in elsewhere.

**Test.** `SlowSitterTest`, whose last case is expected to fail.
