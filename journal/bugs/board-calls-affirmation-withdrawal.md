# The board called an affirmation a withdrawal

**Found by** an independent model tester of the trader's clients.

**How it showed.** A trader re-priced a bid to its own amount, and won. The lot's page showed a "Withdrawal" by the winner.

**Cause.** Both have the status `applied`, and its label was older than affirmations.

**Fix.** An `applied` row that leaves a form of its bid standing is labelled "Affirmation". A deposit would not tell them apart, since a bid's can be zero. It costs nothing.

**Test.** `browser.test.ts`, "the board tells an affirmation from a withdrawal".
