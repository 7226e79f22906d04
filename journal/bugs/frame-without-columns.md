# A DataFrame with rows and no columns withdrew every bid

**Found by** an independent model tester of the clients.

**How it showed.** A program kept only the columns `lot` and `amount` of a frame that had `Lot` and `Amount`. `set_book` confirmed the empty book.

**Cause.** pandas gives no tuples for a frame without columns, so no row is checked.

**Fix.** The same rule as for [a used generator](used-generator-withdraws-all.md).

**Test.** `test_what_is_no_book_withdraws_nothing`.
