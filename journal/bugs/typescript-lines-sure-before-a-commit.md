# TypeScript's `lines` showed no doubt while a book's commit was on its way

It was among the known issues, with no test.

**Cause.** The members of a set that was not whole were left out, and nothing else took note of them.

**Fix.** `states.ts` lists their new lines as `unconfirmed`, and every earlier bid too, since only the commit shows whether a set sweeps. A later book with a receipt ends the doubt.

**Cost.** After an abandoned set, earlier bids stay `unconfirmed` until they are sealed again or a book is set.

**Test.** `lines.test.ts`.
