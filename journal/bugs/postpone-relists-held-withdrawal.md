# `postpone` lists a lot again whose withdrawal was held

**Found by** an independent model tester of the upgrade and the exchange's orders.

**How it showed.** In an outage `withdraw-lots` was held, and the quorum returned while `postpone` waited. That exited with 0 and listed the lot again, which then took a bid. The repeated withdrawal said that it was done.

**Cause.** `Offering.give` chooses the lots first, from validators that hear no quorum, and does not ask again once the cancellation is logged.

**Fix.** It chooses them again after the cancellation, when no further withdrawal can be logged. Validators that hold a withdrawal also put it ahead of a later cancellation, which would have ended it.

**In the other order,** the same tester was told that the lots "will be withdrawn", and the older cancellation was then logged first. A held withdrawal now precedes its auction's cancellation whatever their ages.
Nothing precedes the oldest order that is no cancellation, so holders still cannot block each other. On four real processes the lot was listed again before the fix, and stayed out after it.

A validator that has already voted for the cancellation no longer says that it holds the withdrawal, since that block may be committed. The command then says only that the lots may be withdrawn,
as for any order with too few holders. If it loses, its repeat is refused, and the lots must be taken out of the file. A rule that let a cancelled listing's lots be withdrawn would spare that, and was not built.

**Tests.** `PostponedInOutageTest` and `HeldBarsTest.andAheadOfALaterCancellation`, with the two cases after it.
