# Validators held too little for a conditional change over a book's row

**Found by** an independent model tester of the core, who compared `held` with the rows for 6,500 random histories on real processes. No release had it.

**How it showed.** An account with 2,000 placed a bid with no mark, and then set a book whose row on that line had no mark and a deposit of 500. A conditional change that had seen only the bid raised the deposit to 2,000, and won.
All four validators showed 500 as held. They acknowledged a further bid with a deposit of 1,500, which was then `unfunded`. It showed with raw entries. In one try with the command line, `held` was right.

**Cause.** `Conditions.hasLapsed` takes any sweep since the named revision for the bid's end, unless the line's top has a mark. For the tally, a book's row with the same mark, or with none on either, is only a new price.

**Fix.** A sweep no longer makes a change lapse while the line's top is a bid from that book, or a later one. The random histories that had checked `Conditions` had no books.

**Test.** `ChangeOverABookTest`.
