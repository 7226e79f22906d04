# A plain bid outlives a book, and a program's withdrawal of its lot

It was written down as a limit of 4.0.0. Since [TypeScript dates its bids](bid-with-no-line-outlives-sweeps.md), only a program that seals plain bids itself meets it.

**Cause.** A plain bid has no date, so no sweep ends it.

**One that is still on its way has no fix.** Take two worlds. In one the bid is sealed before the book and held up. In the other it is sealed after the book, and sent at once. It arrives at the same time in both,
with the same bytes, and the book's read shows it in neither. The book must end it in the first and spare it in the second, and no validator or client can tell them apart. Only a date can, and a bid with one is no longer plain.

**One that had arrived has a fix, which is not finished.** Its stamp shows that it came before a later sweep. That rule was built in the tally and taken back. With it the lot's withdrawal ended the bid, and the held bid stood as before.
But `bid list` then showed the ended bid as standing. Clients cannot simply follow, since they know only the receipt's stamp, and the tally goes by one that can be earlier. Near the sweep's date a list would have to stay in doubt until the result.
That needs a new state in Java and in TypeScript, and a matching rule for deposits at the validators. None of it was built.

**A second reader,** a model, agrees, as long as plain bids are taken. To refuse them in new auctions would end the fault, and stop every program that seals them.

**Tests.** `FormerLimitsTest.aBookEndsAPlainBidThatNoReadHasShown` and `aProgramsWithdrawalOfALotEndsAPlainBid`, both marked.

**Since 6.0.0** [new listings](../dated-entries.md) take no plain bid.
