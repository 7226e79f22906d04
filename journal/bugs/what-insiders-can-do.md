# Four limits of secrecy that are bugs

Found by an independent model reader of the promises. None is fixed, and none has had an attempt. Each test is expected to fail.

[Leaks in the opening](../leaks-in-the-opening.md) weighs fixes for refused bids and withdrawn lots.

| what happens | cause | test |
| --- | --- | --- |
| A refused bid is opened. | A refusal binds nobody, so whoever has the bytes can send them in again before the close. | `InsidersTest` |
| The exchange learns each deposit and its time. | It may read `held` as often as it likes. | `InsidersTest` |
| After the close, the exchange voids an account's bids. | Until the first cut, an order is in time by the date that the exchange gave it. | `InsidersTest` |
| The bids on a withdrawn lot are opened, though the lot may be sold again. | Only the tally leaves them out. A key link from a bid that counts would open them too. | `BarredBidsTest` |
