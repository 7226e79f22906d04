# A withdrawal was forgotten if nearly every validator was down

**Found by** an independent model tester of the trader's clients.

**How it showed.** With 1 validator of 4 up, `bid withdraw` exited with 3. The exchange postponed the auction, and `bid again` placed that bid.

**Cause.** A command first asks which auction is meant. With too few answers it stopped before it had stored anything, and did not say so.

**Fix.** The withdrawal is then stored in the one auction of the folder that fits, unless it is known to have ended (`Offline`). If there is no such auction or bid, the command says that nothing was stored.
So does `bid replace`: without the listing an amount cannot be checked for slips, and a desk would later send it unasked.

**What lost.** A first draft took that auction for open and carried on. If the validators came back meanwhile, it could report success from an old listing.
The second passed over ended auctions of the name, and another independent model tester had the repeat of yesterday's withdrawal take out today's bid. The folder cannot always tell held from cancelled, so with several the command now asks for the id.

**Still open.** Since `bid replace` stores nothing, `bid again` places the old amount after a postponement. Storing it was not tried, for the reason above. `CarryOverTest.soIsALowerPriceThatWasGivenWhileNoValidatorAnswered` is expected to fail.

**Cost.** After a postponement, a withdrawal in a full outage needs the auction's id.

**Test.** `CarryOverTest.soIsAWithdrawalThatWasGivenWhileNoValidatorAnswered`.
