# A held suspension missed the close, since the exchange's own clock had dated it

**Found by** an independent model tester of clients' records under faults.

**How it showed.** In an outage, with the exchange's clock a minute fast and first answers 2.5 s late, a suspension that enough validators held was dated after the close. The barred bid won.

**Cause.** `Exchange.urgently` waited 2 s for the validators' time, and then took the machine's without a word.

**Fix.** `ClusterClock.dateNs` waits for 2q - n validators' clocks for as long as the order waits for a height. With fewer in reach, it takes the machine's clock only if one of them agrees with that to a second. A cancellation does not wait, since its date is compared with no close.

**Rejected.** Taking the time of whoever gives the height would let one quick liar date the order past the close.

**Cost.** With a wrong clock and fewer than 2q - n validators up, nothing is signed. The command says to check the clock.

**Test.** `aSuspensionWaitsForTheValidatorsTimeIfThisMachinesIsWrong` in `ExchangeTest`.
