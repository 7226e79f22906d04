# `postpone` lists a lot again whose withdrawal was held

**Found by** an independent model tester of the upgrade and the exchange's orders.

**How it showed.** In an outage `withdraw-lots` was held, and the quorum returned while `postpone` waited. That exited with 0 and listed the lot again, which then took a bid. The repeated withdrawal said that it was done.

**Cause.** `Offering.give` chooses the lots first, from validators that hear no quorum, and does not ask again once the cancellation is logged.

**Fix.** It chooses them again after the cancellation, when no further withdrawal can be logged. Validators that hold a withdrawal also put it ahead of a later cancellation, which would have ended it.
A withdrawal that is given after a held cancellation is still refused, so that lot must be taken out of the file.

**Tests.** `PostponedInOutageTest` and `HeldBarsTest.andAheadOfALaterCancellation`.
