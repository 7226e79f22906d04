# Four limits of secrecy that are bugs

Found by an independent model reader of the promises. [The backdated suspension](backdated-suspension.md) is fixed. The tests below are expected to fail.

[Leaks in the opening](../leaks-in-the-opening.md) weighs fixes for refused bids and withdrawn lots.

| what happens | cause | test |
| --- | --- | --- |
| A refused bid is opened. | A refusal binds nobody, so whoever has the bytes can send them in again before the close. | `InsidersTest` |
| The exchange learns each deposit and its time. | It may read `held` as often as it likes. | `InsidersTest` |
| The bids on a withdrawn lot are opened, though the lot may be sold again. | Only the tally leaves them out. A key link from a bid that counts would open them too. | `BarredBidsTest` |

## Why `held` stays

Promise 6 says that `exchange accounts` waits until `held` covers every receipt. Two such answers, before and after a bid, differ by its deposit, so that promise and a secret deposit exclude each other.
Rounding or delaying the figure breaks the promise and still shows large deposits. Dropping it would take `free` and the warning of overdrawn accounts from the exchange.
Neither helps within the fault model, where the exchange may have a validator's help: each validator must see deposits, to check funds. An auction under a credit limit has none to show. Nothing was changed.

A second reader, a model, checked this. It holds while promise 6 gives the exchange `held`. Showing that figure only to the account would stop an exchange that no validator helps, but takes away a released feature. So it stays a known issue.
