# `bid again` placed the bids from before a book

**Found by** an independent model tester of direct instructions. The other machine's case was a known limit.

**How it showed.** A program lowered 1,900 to 50 with a book just after a postponement. Its folder's `bid again` placed 1,900. So did another machine after a book whose commit was unconfirmed.

**Cause.** `Committing` noted a book whose rows the cancellation refused as given up. `Carrying` looked only at its own folder's books.

**Fix.** Such a book stays in doubt, and the rows of any machine's book without a commit stop `bid again`, which names their lots. The oracle's model now requires both stops.

**Cost.** Another machine cannot tell a book that was given up, so that stops it too, until a book is set.

**Tests.** `PlacingAgainTest`, and `DirectInstructionsTest.aBookThatMeetsAPostponementKeepsTheOldBidsFromBeingPlacedAgain`.
