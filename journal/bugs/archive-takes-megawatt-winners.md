# Archiving took away who won megawatts

Found by an independent model tester of the administrator's tools.

**How it showed.** Once an auction with a divisible lot was archived, `exchange settlement` and `account winnings` showed nothing of it, not even its whole lots.

**Cause.** The result names only the winners of whole lots. The others are in the rows, which went to the archive.

**Fix.** Such an auction's rows stay in the store, under the mark `Archived.WITH_ROWS`, and each read says which part it needs. A trader finds its rows by its entries' slots, and those are archived,
so `account winnings` then asks validators to go through the rows for it. For what 4.0.0 archived, and on a new disk, `archive` copies the rows in from the file.

| option that lost | why |
| --- | --- |
| keep only the pages with a winner | it loses the curve and what an account asked for, and needs a second proof that nothing is missing |
| read the charges in the settlement's block | they are totals with no lots, and miss who won at a price of nothing |

**Cost.** Archiving no longer frees those rows. `account winnings` for an archived auction has seven validators read their shard's rows.

**Test.** `ArchivesTest.whoWasChargedForMegawattsIsStillToldOnceTheyAreArchived`.
