# Leads

Independent model testers and readers of 5.0.0 suspected these, by reading or from runs with no control. Each needs an attempt to reproduce it.

**Validators**

- One account with no funds put 1,066,000 marked withdrawals on one lot, and the tally's rows took 6 to 8 s. `Scopes.apply` judges a lot on one thread, so several such accounts may pass 30 s.
- Eight auctions that all have bids and close together may pass 30 s. With bids in one, a million accounts and 50,000 lots, the last result took 24 s.
- `Book` holds too much for some single conditional changes that only raw entries can make.
- If an outage ends 300 to 400 ms before the close, as many bids miss with `keep` as without.
- A liar may open a bid that was refused as `wrong_shard`.

**Traders**

- Unseen books drop a reference and bring it back, and it is then withdrawn in an outage. The bid ends, but its folder went on listing it as `unconfirmed`.
- 4.0.0's numbered rows may carry into a new listing without marks, where a later file could double them.
- In `place DE 40x80; withdraw DE; narrow; outage set DE 40x80; replace DE @40x80 20x60; again`, other amounts changed a time by a second. That may be the oracle's doing.

**Operators**

- One damaged file among the archives may stop every `archive` before it frees any room.
- `account winnings` may fail on an archived auction whose rows only one of four validators has.
