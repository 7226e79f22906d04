# Archiving takes away who won megawatts

Found by an independent model tester of the administrator's tools. It is not fixed.

**How it shows.** Once an auction with a divisible lot is archived, `exchange settlement` and `account winnings` show nothing of it, not even its whole lots.

**Cause.** The result names only the winners of whole lots. The others are in the rows, which go to the archive.

**Options, none yet built.** Keeping the rows gives up much of the room that archiving frees. Keeping only the pages with a winner could be checked
against each lot's sold megawatts, but does nothing for what is archived already. The settlement's block has each account's total charge, which covers that, though not by lot.

**Test.** `ArchivesTest.whoWasChargedForMegawattsIsStillToldOnceTheyAreArchived`, which is expected to fail.
