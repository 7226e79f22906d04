# A payout's record was dropped in the block that paid it

**Found by** an independent model tester of the log.

**How it showed.** Three payouts of 40,000 rows waited for one auction. After its settlement the ledger had no record of the first, and its repeat
exited with 0 though a row was short.

**Cause.** The record kept the latest 100,000 rows that were made, and one block can make twenty times as many. The command took no rows for no shortfall.

**Fix.** A payout also stays until 100,000 further rows have been ordered after it was made, so only the exchange's own later orders can push it out.
A repeat that finds no record exits with 1. Keeping only the latest block's payouts would have failed when two auctions settle a second apart.
Refusing payouts past 100,000 waiting rows would have lowered a stated limit.

**Cost.** Four bytes in a snapshot for each payout. The most that the record can hold is about what could wait before. The rule starts with the first order after
the upgrade, since older blocks must lead to their old checkpoints.

**Tests.** `PayoutRecordTest`, and `ExchangeOrdersTest.theRepeatOfAPayoutThatIsNotOnRecordIsNoSuccess`. The script `log-payout-never-shown` passes unchanged.
