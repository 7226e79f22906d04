# A file's rows for another auction are bid

Found by an independent model tester of the clients.

**How it shows.** A trader's own file has the columns `auction`, `lot` and `amount`, with 100 for Monday and 1,900 for Tuesday. `bid set --auction monday` exits with 0, and the account pays 1,900.

**Cause.** `Wish.LISTED` lets the columns `auction` and `version` pass in any file, because some of Gavel's own tables have them. Nothing reads their cells.

**Fix.** They join the columns that only a list of bids may have, which is known by its stamps.

**Test.** `PassedOverTest.rowsForSeveralAuctionsAreRefused`.
