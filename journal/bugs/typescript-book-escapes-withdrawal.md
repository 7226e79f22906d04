# A late TypeScript book undoes a confirmed withdrawal

Found by an independent model tester of marks and stored instructions.

**How it shows.** The only bid on a lot is 100, from the command line. A program seals a book with 190 there, which is held up. A withdrawal by the slot exits with 0, the book arrives, and 190 is charged.

**Cause.** In TypeScript a book's only row on a lot does not keep the mark of the only bid there. A withdrawal by mark spares another bid on its line.

**Fix.** A withdrawal that has read its bid, which has no reference, ends the line too, as in 4.0.0. It goes by the mark alone if the read shows a book's row for that line, and then fails with a warning. TypeScript's sole row keeps the sole bid's mark.

**Cost.** It also ends another bid that is on its way to that line. That is a known issue, marked in `FormerLimitsTest`.

**Test.** The last of `kept-marks.test.ts`.

**An attempt to remove that cost failed.** Going by the mark alone spared the other bid, but also another machine's copy of the withdrawn one, which has a random mark on a line above 1. The trader then paid for a bid that it had withdrawn,
as `FormerLimitsTest.aWithdrawalBySlotEndsACopyOfItsBidThatIsOnItsWay` shows. A new rule of the tally could spare just the bids that have a reference. It was not built.
