# A hundred funded accounts can shut out the large traders (open)

**Found by** the model of rooms, and shown on real processes by an independent model tester under load.

**How it shows.** A hundred accounts bid nothing with large deposits until they are `busy`. The busiest trader then gets about 3,000 of its 75,000 bids in.
The deposits are refunded, so it costs them nothing.

**What was tried.** Each rule was built into `Room`, and run through `RoomTest`'s whole days. The hundred come first, and the busiest trader then sends 75,000 bids.

| rule | the trader gets, if they put down 100 times its deposit | if they put down the same | tests of other days that fail |
| --- | --- | --- | --- |
| today's | 3,486 | 3,570 | none |
| a second room for very large deposits | 75,000 | 3,570 | 2: a rich hundred then costs more traders their bids |
| the same two rooms, each half as large | 75,000 | 4,410 | 15: a standard day no longer fits with seven down |
| an equal part of the room for each rich account | 10,941 | 10,941 | 19, with the same |
| at most 35% of a lane for all large accounts together | 4,473 | 4,473 | 11, with the same |

The second would pass the tester's script. It was not kept, since the hundred get round it by putting down less. [Earlier rules](../room.md#a-hundred-accounts-with-real-deposits) only moved the loss too.

**Why no rule can mend it.** Amounts are sealed, so an account can copy all that a validator sees of the busiest trader: its funds, its deposits and its times. Take a hundred and one such accounts that
bid one after another. Any of them may be the honest one, so a right rule must take 75,000 bids from each, and it can drop none that has a receipt. That is 7.6 million, and a shard holds 3.6. The 49th is
refused at the latest. More memory only raises the number of copies that it takes.

It takes something that they cannot copy: room that the exchange assigns, or a fee for each entry. Both are new features.

**Tests.** `RoomTest.aHundredWithLargeDepositsLeaveRoomForTheBusiestTrader` is expected to fail.
`aHundredThatPutDownRealDepositsStillLeaveEveryAccountItsFirstBids` had been removed, and is back unchanged.
