# After the result, `book()` listed void bids as standing

Found by an independent model tester of the connectors.

**How it showed.** A revoked key's bid and one on a withdrawn lot left `book()` when they became void, and came back with the result. A program that starts from yesterday's book would have bid a thief's price.

**Cause.** Their state becomes `revealed`, and `book()` did not look at the status.

**Fix.** It leaves out the three statuses that make a bid void. It cost nothing.

**Test.** `test_a_void_bid_is_not_listed_after_the_result`.
