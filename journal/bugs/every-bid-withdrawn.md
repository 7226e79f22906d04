# A shard that is over half full cannot take a withdrawal of every bid (open)

**Found by** the model that fixed [withdrawal-has-no-room.md](withdrawal-has-no-room.md).

**How it shows.** In `RoomTest`, every trader withdraws all its bids after a standard day with seven validators down. About 810,000 stay standing.

**What was mended.** Two things took room that withdrawals could have had. Later listings [no longer do](listing-takes-any-room.md). And in lanes that were nine twentieths full, the busiest
traders kept 10,672 bids while 187,000 entries were free. Their shared room is now an eighth and not a sixteenth, and none is left. A rich hundred can take that much more of a shard.

That was measured on the standard day's mix only. A tester then had four large traders fill a quarter of a shard, and a quarter of their withdrawals found no room, since their bids may take
a third and their withdrawals had three sixteenths. Those may now also take whatever is free above a quarter (`RoomTest.aFewLargeTradersThatHaveTakenUpToAThirdCanWithdrawItAll`).
That last quarter was for other accounts' first bids, and was kept even once they had placed them. It now shrinks with what they have yet to place, which is 15 bids each (`FirstBids`). Large traders can then withdraw everything
from lanes that are 47% full, which is all that there is room for, since withdrawals have batches too.

**Between a third and 47%, before the others have bid.** Twenty large traders that come first and take all they may still keep 35,194 bids. There the two needs exceed the lane: they have 37% of it, their withdrawals need
40%, and the first bids of 40,000 accounts need over a quarter if any 14 validators are to hold them. To give it to the withdrawals would let a hundred rich accounts shut out every trader. The only other way is to take fewer of
the large traders' bids. Two such rules were built and run through `RoomTest`:

| rule | bids left standing, of 20 and of 100 large traders | what else happens |
| --- | --- | --- |
| today's | 35,194 and 666,051 | |
| large accounts together stop at 35% of a lane | 31,562 and 663,047, since their own parts do not stop | a standard day loses bids with seven down, and 10 more tests fail |
| their room is half as large | none | a standard day loses bids with seven down, and 14 more tests fail |

**Why the rest has no fix in 2,800 MiB.** A withdrawal is a signed entry, which every validator holds until the tally. The bid that it withdraws is still opened, so it frees nothing.

| remedy | why not |
| --- | --- |
| keep room for each bid's withdrawal, and refuse bids past that | The standard day takes 1.6 million of the 2.4 million entries that 14 validators have, and 2.2 million if its early bids come alone. It would lose bids |
| hold a withdrawal in fewer bytes | That day leaves 330 bytes for each, or 100 with lone bids. Its key, signature and slot take 134, and its places in the tables of slots and leaves 190 more |
| lend the dead validators' parts to the living | They may come back, and six liars can fill theirs. The heap would then hold 4.8 million |
| keep entries on disk, or withdraw many bids with one entry | Either would do. The first is a new design of the opening and the tally, and the second a new feature |

The bytes are from the format and from [the measured heap](../room.md#what-an-entry-costs). None of these four was built. Two shards hold the standard day and all its withdrawals with seven validators down.

**Tests.** `RoomTest.everyBidCanBeWithdrawnFromLanesThatAreNearlyHalfFull` and `largeTradersCanWithdrawItAllFromLanesThatAreNearlyHalfFullIfNoFirstBidsAreStillToCome`. `everyBidOfAStandardDayCanBeWithdrawnWithSevenValidatorsDown` is expected to fail.
