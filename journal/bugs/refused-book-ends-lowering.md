# After one refused book, no price can be lowered

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** An account with an allowance of 100 has a book of 100 rows. A book with one more row is refused. From then on every lowering is refused too, by book or by `bid replace`, though no price was ever changed.

**Cause.** Validators take the refused book's other 100 rows as changes, and `Book` counts them although they are never committed. That uses all the changes that are allowed past the allowance.

**Test.** `GettingOutTest.pricesCanBeLoweredAfterABookThatPassedTheAllowance`, which is expected to fail.
