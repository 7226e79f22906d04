# After a postponement, last night's backup sent the day's file again unchecked

**Found by** an independent model tester of the trader's tools. The desk's part was a model engineer's lead.

**How it showed.** A backup from before the bids was rightly refused as an old copy. After a postponement the same `bid send` placed every bid, also those that had been withdrawn or lowered.
And the desk's *I mean it* for a cancelled listing that could not be compared also let an amount outside its range through, with no warning of that.

**Cause.** The cancelled listings were compared only if the folder itself knew one of the bids. That check also came before the check for slips, and one consent covers both.

**Fix.** Every new bid has them compared. It needs `--force` on a lot where another copy changed a bid. Both errors list the slips that the same consent would allow.

**Cost.** After a postponement, a folder's first new bid waits for one more comparison for each cancelled listing. One that is archived cannot be compared, and stops only bids that the folder knows from it.

**Test.** `CarryOverTest.norDoesItFromABackupThatNeverSawIt` and `CarryOverTest.whoeverMayForceAnUncomparedListingIsToldOfTheSlipsThatWouldPassToo`.
