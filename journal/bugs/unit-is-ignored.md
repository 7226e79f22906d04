# A price for each MW and day was bid for each MWh

Found by an independent model tester of the trader's commands.

**How it showed.** A file headed `amount (EUR/MW/day)` meant 2,400 in all. It was taken, and the trader paid 57,600.

**Cause.** The pattern for euros let any two words follow a slash. A heading, a title, the currency column and a cell's format all
passed through it, and then the unit was dropped. That dates from when every lot was sold whole.

**Fix.** Whoever reads money from a row must now say what it is for, and `PriceUnit` holds each of the four statements against that. It covers bids,
new prices, reserves, ranges, deposits and credits. The search found two more: a quantity could be headed as euros, and the second header
of two joined files could have another unit.

The first plan carried the unit with each bid as far as the listing. That is not needed: a row has a quantity just if its lot is divisible,
which is checked anyway.

**Cost.** `EUR/MW` is refused even on a lot of one hour, where it is right, since the reader does not know the minutes. `EUR/MWh` in a row with no quantity is refused too.

**Tests.** `UnitsTest`. Five cases in `SheetTest` and `ShownCellsTest` had pinned a price for each MW or MWh as a whole lot's sum. Three now use a right
unit, and the units that they had are expected to be refused.
