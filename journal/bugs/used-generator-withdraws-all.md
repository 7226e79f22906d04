# Repeating a book from a generator withdrew every bid

Found by an independent model tester of the connectors. Another found the same with a DataFrame whose columns are all in its index.

**How it showed.** `set_book(rows)` failed in an outage, and the program repeated it as the manual says. The second call was confirmed, and had withdrawn everything.

**Cause.** The first call used the generator up, and no rows mean the empty book.

**Fix.** Only something whose length is 0 is the empty book. Anything else that gives no rows is refused, which covers both finds with one rule.

**Cost.** A generator that rightly selects no lot is refused too. The program must call `withdraw_all()` or pass a list.

**Tests.** `test_a_generator_that_is_given_again_withdraws_nothing` and `test_what_is_no_book_withdraws_nothing`.
