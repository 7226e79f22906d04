# A bid that had no room never got its fate

**Found by** an independent model tester of leads.

**How it showed.** With one validator down and one paused, some of `Bidding.send`'s futures were still open 20 s after the close.

**Cause.** A quorum's `no_room` is believed a second after the last refusal. A late one began that second anew, so `Parcels.endDoubts` found no reason, and threw.

**Fix.** A parcel in doubt keeps the reason that was believed. It cost nothing.

**Test.** `LateRefusalTest.aBidWithNoRoomGetsItsFateWheneverAFurtherRefusalComes`.
