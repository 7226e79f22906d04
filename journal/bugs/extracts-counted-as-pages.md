# The TypeScript client took copies of one extract for a lot's rows

**Found by** reading it beside the Java client, before 4.0.0 was released.

**How it showed.** A validator could answer `rows` for a confidential lot of three bids with one true row three times, and `verifyRows` returned them as the whole set.

**Cause.** It told pages apart by their numbers and counted their rows. An extract proves its rows, but not its number.

**Fix.** `verifyRows` refuses extracts, as Java's `ProvedPage.isUnder` does. `verifyBulletin` already did, and `verifyFate` counts nothing.

**Test.** "an extract proves its row, but copies of it are not a lot's rows" in `market-vectors.test.ts`.
