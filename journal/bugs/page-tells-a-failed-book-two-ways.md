# The page told a failed book both as unsent and as sent

**Found by** an independent model tester of the desk's page.

**How it showed.** A book failed in an outage. The page said that nothing was sent or stored, and also that a book was sent and may yet stand. It blamed the validators for a used-up allowance too.

**Cause.** The page had one sentence for every call that the desk declines, though such a book's rows are sent. And the folder noted that it had given a book up only if that had a bid.

**Fix.** The page says that the book will never count, and gives the desk's reason. Every book that is given up is noted. The page also lets an empty book be set while no bid shows, since that ends a stopped one.

**Test.** `FalseAnswersTest.aBookThatWasNotSetIsNotListedAsOneThatMayYetCount`. The page's words and button have none.
