# Each repeat of an amendment in an outage was a new order

**Found by** independent model testers of the exchange's orders and of limits.

**How it showed.** A script repeated `amend` on exit code 3. The repeats took all the places for held orders, so a cancellation was lost. With a large amendment, a suspension waited behind them and missed its close.

**Cause.** The client signed each attempt with a new date, and validators could not tell a repeat from a return to earlier figures.

**Fix.** Without a quorum the client keeps what it signed, and a repeat sends the same bytes. It signs anew if it has given another order on the topic since, or if a validator no longer holds the first. Once a quorum is back it signs anew too, since the old bytes would get their first outcome whatever had come between.
`amend` also compares what the lots offer with its file, and exits with 1 if a later amendment holds.

**Cost.** One synced file for each such order, in `.gavel-unconfirmed`.

**Test.** `ExchangeTest.inAnOutageARepeatIsTheSameOrderUntilAnotherComesBetween`.
