# Leads

Independent model testers and readers of 5.0.0 suspected these, by reading or from runs with no control. Each needs an attempt to reproduce it.

**Validators**

- `Book` holds too much for some single conditional changes that only raw entries can make. It keeps no line's history, as in [the known issue](bugs/outage-prices-hold-the-largest-deposit.md). No such case has been written down.
- If an outage ends 300 to 400 ms before the close, as many bids miss with `keep` as without.

**Traders**

- Unseen books drop a reference and bring it back, and it is then withdrawn in an outage. The bid ends, but its folder went on listing it as `unconfirmed`. Two transcripts of that, with the reference on its old line and on a new one, list it as ended.
- 4.0.0's numbered rows may carry into a new listing without marks, where a later file could double them.

**Operators**

- One damaged file among the archives may stop every `archive` before it frees any room.
- `account winnings` may fail on an archived auction whose rows only one of four validators has.
- On a short disk a damaged store is deleted at any start, even if no refill is due.
- A validator that jumps to a snapshot keeps no room for a postponement. Another listing can take the eighth place between `postpone`'s two orders.
- After a handover, `gavel board` says that an old auction is not listed. On a German host, English messages have German numbers. Java and TypeScript read `NO_PROXY=192.0/16` differently.
- On four cores that other work fills, `RehearsalTest.validatorsThatSitOnBidsAndAForgetfulNatCostNoBid` still fails. With a median wait of 2 s, one account's six bids from 5 to 7 s before the close missed while its later ones counted.
  A sitter may have held them, since a held bid's copies go only to a validator that is quick.
