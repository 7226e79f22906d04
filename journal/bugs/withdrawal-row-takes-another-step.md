# A row about a bid that was gone took the lot's other bid

Found by an independent model tester of the trader's commands.

**How it showed.** A curve had 70 MW at 30, named `base`, and an unnamed 50 MW at 20, which was withdrawn. A file of withdrawals with only
that second row then withdrew `base`, with exit 0. As a file of new prices it turned `base` into 50 MW.

**Cause.** A row with no reference, line or slot means its lot's only bid, and its other cells were passed over.

**Fix.** Those cells still pick no bid, since the choice of a line must not depend on a price. But the bid that is found must fit them, or the whole file stops.
A withdrawal's amount and quantity must be ones that the bid has had, so the file that placed a bid can still withdraw it after a new price.

The first attempt let an empty reference fit only a bid with none. That refused a clear row in `repeats.txt`, whose lot had only ever had one bid.
It now counts only where the lot has had a bid without a reference.

**Cost.** Such a file is refused where it was obeyed. A write-only bid that another folder sealed cannot be compared with an amount.

**Test.** The first history in `cli/src/test/histories/files.txt`.
