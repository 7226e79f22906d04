# After a refused book, no price could be lowered

**Found by** an independent model tester of the trader's tools.

**How it showed.** An account with an allowance of 100 had a book of 100 rows, and sent one of 101. That was refused, and so was every lower price afterwards.
A book that lowered every deposit was refused too, if its steps changed lines.

**Cause.** A row counted against the allowance when it arrived, though its commit might never come. And it was a change only if its own line had as large a deposit.

**Fix.** A set counts from its commit on. A row is refused only if the set alone passes the allowance, or passes twice that with all that has counted. The commit is a change if it adds neither bids nor deposits in all.
If it could pass the allowance, it waits until the validator has all its rows. My first form did not, and a book of three rows passed an allowance of two.

**Cost.** A book past the allowance is usually `busy` once. Only the room now bounds the rows of books that are never committed, as it does withdrawals.

**Tests.** Two in `GettingOutTest`, and three in `CommitsTest`.
