# TypeScript sent a deposit under a credit limit

**Found by** a model tester.

**How it showed.** Every row needs a `depositCents`. A program that covered its bids, as it must elsewhere, showed the validators a bound on each price in an auction that has no deposits.

**Cause.** The sealer skipped the check of the deposit under a limit, but still wrote it into the header.

**Fix.** It writes 0 there. Throwing, as the command line does, would have stopped programs that follow the manual.

**Test.** `names.test.ts`.
