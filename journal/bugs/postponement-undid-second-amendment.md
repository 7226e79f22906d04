# A postponement undid a lot's second amendment

Found by an independent model tester of the exchange's orders. After amendments from 100 to 60 and to 10 MW, a file with 60 was listed as it was.

**Cause.** `LotChanges` guessed that any figure but the listed one was newer than the amendment.

**Fix.** Nothing is guessed. If a lot's MW have ever changed under this name and the file differs, the command stops until it is told `--keep-amendments` or `--relist`. Remembering every earlier figure lost, since a file can go back to one.

**Cost.** One more option in such a postponement, which reads every listing of the name.

**Test.** `OfferedTermsTest.aPostponementNeverGuessesWhichMegawattsAreNewer`. `CapacityCommandsTest` had pinned the guess.
