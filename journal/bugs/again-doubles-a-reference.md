# `bid again` placed an old step beside the one that had taken its place

**Found by** an independent model tester of upgrades.

**How it showed.** 5.0.0 put the step `base` on line 1. After a postponement and the upgrade, `bid put` lowered `base` on the line that follows from its reference. `bid again` then copied line 1, and 80 MW were bought for 10.

**Cause.** `Carrying` went by lines alone.

**Fix.** It stops if the bid's reference stands on another line of the new listing, or may for all that a folder without the texts can tell. In the other order, a put stops at the copy of such an old bid, if its folder knows of that.

**Cost.** A folder without the texts also stops at two different references, unless both decide their lines.

**Tests.** `EarlierBidsTest.aStepThatIsPutAfterAnUpgradeNeverStandsBesideItsCopy`, and `PlacingAgainTest`.
