# The desk showed a withdrawn lot as sealed, and gave advice that led nowhere

Found by an independent model tester of the desk, in a browser. None of the fixes costs anything.

| how it showed | cause | fix |
| --- | --- | --- |
| A bid on a lot that the exchange had withdrawn showed as "Sealed" for up to a minute. | The page took only a cancellation or a new listing in its pulse for news. | A withdrawn lot is news too. |
| A withdrawn bid that was typed again got "a later instruction stands", and no remedy. | The page's one label for a row that is passed over. | It says that the bid was replaced or withdrawn, and that a new reference places it afresh. |
| A file of changes was told to name a slot. | The table showed none. | It has a column for them. |
| A curve that was given as new bids was not pointed to "My whole book". | The advice was older than books. | It names both buttons. |

**Tests.** `meant.test.ts`, "an open desk shows within seconds that the exchange has withdrawn a lot" and the case after it. The last row's wording has none.
