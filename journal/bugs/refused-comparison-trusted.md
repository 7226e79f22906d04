# A refused comparison passed for a clean one

**Found by** an independent model tester of the command line and the client.

**How it showed.** With a slow clock, a key from before a change, or an archived auction, `bid list` and `bid again` took an old copy for a whole one.

**Cause.** Every refusal was passed over, since all keys but one are refused. An old key was not refused at all, and found nothing.

**Fix.** Validators refuse a key that the auction does not take, so one key's comparison must succeed. If none does, `bid list` says so and fails, and
`bid again` needs `--force`. A comparison after the end is stored, so archiving later changes nothing.

**Cost.** `bid list` exits with 1 for an archived auction that the folder was not compared with after its end.

**Test.** `OldCopyTest.aCopyFromBeforeANewKeyChangesItsBidsAndOwnsUpToLaterAuctions` and `CarryOverTest.nothingIsCarriedOverOnTheFoldersWordAlone`.
