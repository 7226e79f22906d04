# After a postponement, the day's file undid a restored folder's own changes

**Found by** an independent model tester of the trader's clients.

**How it showed.** A backup from before the day's bids withdrew one and lowered another. After a postponement it sent the day's file, which placed both at their first prices, with exit code 0.

**Cause.** That folder never knew the first amounts, so it could not match the rows. The check for this looked only for changes that another copy had sealed.

**Fix.** It looks for any changed bid of which another copy sealed a part (`Postponement`).

**Cost.** Such a folder needs `--force` for another amount on those lots.

**Test.** `CarryOverTest.norFromOneThatTookItBackWithoutKnowingItsAmount`.
