# A shard that is over half full cannot take a withdrawal of every bid (open)

**Found by** the model that fixed [bug-withdrawal-has-no-room.md](bug-withdrawal-has-no-room.md).

**How it shows.** In `RoomTest`, every trader withdraws all its bids after a standard day with seven validators down. About 810,000 stay standing.

**What was mended.** Two things took room that withdrawals could have had. Later listings [no longer do](bug-listing-takes-any-room.md). And in lanes that were nine twentieths full, the busiest
traders kept 10,672 bids while 187,000 entries were free. Their shared room is now an eighth and not a sixteenth, and none is left. A rich hundred can take that much more of a shard.

That was measured on the standard day's mix only. A tester then had four large traders fill a quarter of a shard, and a quarter of their withdrawals found no room, since their bids may take
a third and their withdrawals had three sixteenths. Those may now also take whatever is free above a quarter (`RoomTest.aFewLargeTradersThatHaveTakenUpToAThirdCanWithdrawItAll`).
Twenty that take all they may, which is over a third, still keep 35,194 bids. The last quarter stays, or a rich hundred could leave other accounts no room for their first bids.

**Why the rest has no fix in 2,800 MiB.** A withdrawal is a signed entry, which every validator holds until the tally. The bid that it withdraws is still opened, so it frees nothing.

| remedy | why not |
| --- | --- |
| keep room for each bid's withdrawal, and refuse bids past that | The standard day takes 1.6 million of the 2.4 million entries that 14 validators have, and 2.2 million if its early bids come alone. It would lose bids |
| hold a withdrawal in fewer bytes | That day leaves 330 bytes for each, or 100 with lone bids. Its key, signature and slot take 134, and its places in the tables of slots and leaves 190 more |
| lend the dead validators' parts to the living | They may come back, and six liars can fill theirs. The heap would then hold 4.8 million |
| keep entries on disk, or withdraw many bids with one entry | Either would do. The first is a new design of the opening and the tally, and the second a new feature |

The bytes are from the format and from [the measured heap](room.md#what-an-entry-costs). None of these was built. Two shards hold the standard day and all its withdrawals with seven validators down.

**Tests.** `RoomTest.everyBidCanBeWithdrawnFromLanesThatAreNearlyHalfFull`. `everyBidOfAStandardDayCanBeWithdrawnWithSevenValidatorsDown` is expected to fail.
