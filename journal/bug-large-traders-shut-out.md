# A hundred funded accounts can shut out the large traders (open)

**Found by** the model of rooms, and shown on real processes by an independent model tester under load.

**How it shows.** A hundred accounts bid nothing with large deposits until they are `busy`. The busiest trader then gets about 3,000 of its 75,000 bids in.
The deposits are refunded, so it costs them nothing.

**Why no rule of sharing mends it.** Amounts are sealed, so an account can copy all that a validator sees of the busiest trader: its funds, its deposits and its
times. A rule that gives such an account 75,000 entries gives them to each of a hundred copies that come first. That is 7.5 million, and a shard holds 3.6.
[The rules that were tried](room.md#a-hundred-accounts-with-real-deposits) only move the loss. A room for each size of deposit would pass the tester's
script, whose hundred put down more than the trader, and would fail once they put down the same.

It takes something that they cannot copy: room that the exchange assigns, or a fee for each entry. Both are new features.

**Tests.** `RoomTest.aHundredWithLargeDepositsLeaveRoomForTheBusiestTrader` is expected to fail.
`aHundredThatPutDownRealDepositsStillLeaveEveryAccountItsFirstBids` had been removed, and is back unchanged.
