# One stolen key could make money under two signatures

**Found by** the model that built the exchange's keys, which left it as a limit.

**How it showed.** One `money` key could credit an accomplice, and one `market` key could refund a whole auction.

**Cause.** Two signatures covered only what takes money out, but a credit can be spent on lots.

**Fix.** From `v7` on, they cover `credit` and `curtail` too. A key that is both granted and a successor's root no longer counts twice.

**Cost.** With two signatures on, each of those takes a draft and a second key with the role.

**Tests.** `ExchangeKeysTest.oneKeyMakesNoMoneyFromV7On`, and `MarketUpgradeTest`.
