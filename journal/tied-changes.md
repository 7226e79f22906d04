# A change is tied to its bid in the tally

**Decision.** A change that means a bid, and not a line, names that bid's entry. If a book has come between the two, the tally finds the bid in that book, after the opening. [Results](../docs/results.md#tied-changes) has the rule.

## The problem

An entry names a line, and another machine's earlier book can land later and shift the lines. The [first remedy](one-order.md) stated the lot's other bids again with the change's date, and swept the rest.
That is a word on bids of which the trader said nothing, so it [undid a colleague's withdrawal](bugs/change-restates-its-curve.md). It also threw away the late book's rows on that lot, and so placed again what that book had withdrawn.

## Options

Only the first and the last were built.

| option | outcome |
| --- | --- |
| Restate the curve | Built, and mended three times. The client cannot override a book that it has not seen and spare a single change that it has not seen. |
| The same, with a flag that lets a restatement override only books | Keeps an entry for each step and three round trips, and still undoes the book's withdrawals. |
| A late book does not count on that lot | Brings swept bids back, whose deposits validators have freed, and undoes the book's withdrawals too. |
| A late book's rows on that lot end, and nothing comes back | Never overcharges, and loses acknowledged bids. |
| A mark that follows from the amount | Shows validators which prices are unchanged. |
| Marks end bids, as in 5.0.0 | Does nothing for a step with no reference, and ends the bid that the book put on the change's line. |
| **Find the bid after the opening** | Chosen. |

I took it for granted, as the first design had, that standings must be final before the opening. Then a step with no reference has no identity, and one of the two instructions has to lose.
But a credit limit already changes statuses after the opening, and pages carry verdicts for that. With the amounts at hand both instructions can hold.

If the book has no row like the bid, the row on its line is either that bid at a new price or another bid. Sparing it always would leave both a re-priced step and its replacement standing, and buy more than anybody meant.
So it is spared only if it is known to be another. A book that both re-prices and shifts steps with no references is therefore taken by position. Nothing in it says otherwise.

A second change names the first one's entry, and has that entry's line in its header, even if the folder knows that it has moved. So its header does not depend on which amounts were equal.

## What it costs

- A change is one entry again, with no further round trip. Before, it took one for each other bid on its lot and one more, and up to three round trips.
- A validator keeps 24 more bytes for a tied change, and none for other entries: a member's mark lies where its revision was kept twice, and half of another's in bits that were free.
- The close looks up two sweeps for each tied change. Only a lot where a book has come between is judged again, in one job, with a few objects for each of that key's bids there. My first version had them for withdrawals too, which no allowance bounds, and hashed what a sender chooses.
- Validators hold deposits by the lines in the headers. After such a race they can hold the wrong step's, and the tally decides.
- After such a race a folder skips no earlier books until the next whole one.
- After such a race and a postponement, `bid again` copies what stands on the lines where it stands. Where amounts decided that, validators can tell which two were equal. Of 60 histories that were made to race, 2 showed it, and `MovedBidsTest` marks one.
- A folder that cannot read the amounts, because they are write-only, shows a moved change with no reference on its old line until the result.

## Checks

`MovedBidsTest` and `BesideAChangeTest` play the cases against the real tally. The oracle's model has the rule in `Tie`, which shares no code with the product, and vectors hold TypeScript to Java. The simulator sends no tied change.
