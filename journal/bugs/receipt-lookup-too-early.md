# A receipt that had just been given was `pending` at the other validators

**Found by** the full test run, in which two cases of `ReturningCopyTest` failed once.

**How it showed.** An old copy of a folder found another copy's withdrawal, asked for its receipt at once, and got none. It then called the
withdrawn bid standing, and sent a replacement that the withdrawal had overridden.

**Cause.** A lookup finds slots in the book, which files a batch once it is firm and checked. That is a tick or more after its receipts. A second
fault hid behind the first. A lookup of the last batch of a dead owner was sent away after 10 ms as overdue, which is meant for an entry that can
go into another lane. The test of that case passed because it delivered the acks before any time had gone by.

**Fix.** A lookup that misses a slot waits at the `BookBarrier`, until the book has every entry that had a receipt when the question came. A
question no longer leaves its wait as overdue. The client's part is to treat no receipt as an open question.

**Wrong turn.** The first version let these lookups share the room of those that wait for the cut. `LastReceiptsTest` showed that anyone could then
fill that room before the close, so they have their own.

**Cost.** A lookup of a slot that has no receipt takes a round trip to the peers, and up to 3 s if the book is behind.

**Test.** `TimelyReceiptsTest.aReceiptThatWasJustGivenElsewhereIsFoundBeforeItsBatchIsHere` and `theLastBatchOfAnOwnerThatDiedIsFoundByItsSlots`.
