# The audit printed a false sum

Under a credit limit the audit printed "0.00 in deposits = 1800.00 charged + 0.00 refunded", and passed. Its check was right: each account's charge fits its funds. The sentence had been written before
credit limits existed, and `Books` did not say which kind of auction it summed. It now has the collateral, and words its own sentence. `MarketAuditTest` shows it.
