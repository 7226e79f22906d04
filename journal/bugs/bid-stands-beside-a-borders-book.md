# An earlier bid stood beside a border's book

**Found by** the project's own design of such books, which allowed it.

**How it showed.** A border's book was confirmed, and another machine's earlier bid then arrived and stood beside its rows.

**Cause.** Only a commit or a single withdrawal could sweep, so the book withdrew just the lines that its read showed.

**Fix.** From edition V7 a member can sweep its lot, and the book has one for each. Auctions that 6.0.0 listed keep the old rule.

**Cost.** Up to one more entry for each lot.

**Tests.** `BorderBooksTest` and `NaiveBookTest`.
