# Yesterday's file sold the same hour again

`exchange list` took a file of lots under a new name, so one border's hour was sold and charged twice. It also took a delivery that had begun. Nothing compared a listing with the others or with the calendar.

Both are now slips, in `DeliverySlips`, and `StaleLotsTest` shows them.

| option | why not |
| --- | --- |
| refuse in the ledger | Yearly, monthly, daily and intraday auctions rightly sell parts of one hour, and an old day may be replayed. |
| stop at any overlap | Each day overlaps its month and its year, so an exchange would give the option always, and it would guard nothing. |
| compare with every earlier listing | It reads without bound. A stale file of hours or days that is over 62 days old is caught as past anyway. |

A yearly product that is listed twice more than 62 days apart still passes, and so does a lot with no `delivery_start`.

A listing whose deliveries last over a week past its close is now compared with every earlier one, which ends the first case (`StaleLotsTest.nextYearIsNotSoldAgainAQuarterLater`). It reads each listing once, also when it is postponed, unless `--allow resale` is given.
The second has no fix. Without a delivery, yesterday's file has the same bytes as a right one for today.
