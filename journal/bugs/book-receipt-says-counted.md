# The audit said that a book's withdrawn bid had counted

Found by an independent model tester of the auditor's tools. Another saw the same for a suspended account's book.

**How it showed.** Of a book's three bids, one was withdrawn and one lost its lot. `audit receipt` said `COUNTED` of both.

**Cause.** A book's receipt is its commit's, so every bid of it got the same file. The audit said `COUNTED` of any commit whose set was complete.

**Fix.** The file also names the bid. The audit finds the set's rows by the rank that they share, and judges that one, so the name is checked and not believed.
A file that names none, as 4.0.0's do, gets the verdict that all of the book's bids share, or else the new verdict `MIXED`.

**Cost.** 4.0.0's audit cannot read a book's receipt from 5.0.0.

**Tests.** `cli/src/test/histories/receipts.txt` and `MarketAuditTest.aBooksReceiptIsJudgedByTheBidThatItNames`.
