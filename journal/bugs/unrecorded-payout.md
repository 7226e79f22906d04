# A payout of 1.2.0 was denied while it waited

**Found by** an independent model tester of upgrades.

**How it showed.** After an upgrade from 1.2.0 in the middle of an auction, `payouts` said that none was on record while one waited. Its repeat exited with 0 though it fell short.

**Cause.** Such a payout leaves no record, since one would change old checkpoints, and the commands took no record for no payout.

**Fix.** The repeat exits with 1. When `payouts` has no row to show, it compares the accounts with the record, and names the money that waits without one.

**Cost.** It then reads every balance. What such a payout paid still shows only in its account's total.

**Test.** `ExchangeOrdersTest.theRepeatOfAPayoutThatIsNotOnRecordIsNoSuccess`.
