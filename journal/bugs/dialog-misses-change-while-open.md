# The page's dialog overrode a change that its table had yet to show

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A program cut a bid from 70 MW to 10 while the dialog was open. Replace, pressed within the 2 s before the next reading, bought 70 MW with no preview.

**Cause.** The page alone judged whether the bid had changed, from its last reading.

**Fix.** The dialog names the entry that it saw, as a preview does, and the desk leaves the row out if that is not the latest. It cannot name one for a bid whose change is still pending, or that the page itself has just changed. The first fix forgot that, and a later tester's correction of its own price was left out. **Cost:** a book from a program in those 2 s makes the trader preview the row.

**Test.** `web/test/meant.test.ts`, "a dialog does not override a change that its table has yet to show".
