# An interrupted order took effect after its repeat

**Found by** independent model testers of the ledger and of the log, and traced to one root by a model's review of the design.

**How it showed.** An order reached one validator while there was no quorum, and its command was cut short. That validator was paused,
the command was repeated and decided, and the validator came back. The first attempt then undid a readmission, paid a payout that had
been "refused, and nothing changed", or listed a second auction of the day's name, after which results and settlement read as empty.

**Cause.** Each attempt is another signed order, nothing connected two of them, and a signed order stayed valid for ever.

**Fix.** Each instruction has a topic, which its repeats share. The ledger refuses an order if another on its topic was decided after
it was signed. The refusal is logged and proved like any other, so the pool and the agreement needed no change. Orders take a new tag in
blocks, and the old one is retired. The rule starts at the first new one, so old logs replay unchanged and released clients are covered too.

| option | why not |
| --- | --- |
| Send the same bytes again | It covers neither a second machine nor a released client |
| Let orders expire in the pool | It only shortens the window, and a liar keeps its copy |
| Voters refuse any order dated before the latest decided one, as the review advised | Orders given side by side would refuse each other. The client would have to sign again by itself, and cannot tell that from being overtaken by its own repeat |
| Topics, with dates alone | An attempt from a fast clock outlives its repeat, and an order from one shuts its topic until that date. So the client signs the log's height, and dates decide only for orders that have none |
| Date each order just after the latest in the ledger | A released client's attempt would always look later than the repeat |

None of these was built. A held cancellation is now judged by the ledger, so that nobody claims to hold one that was overtaken.

**Cost.** An order takes one more round trip, and the exchange must reach 2q-n validators where one was enough. Cancellations are exempt.
Of two different orders on one topic that are given at once, one is refused. Snapshots grow by up to 256 kB, and are of version 3.
Releases up to 2.0.0 cannot read the new blocks. An attempt that is never repeated can still take effect, as the manual says.

**Tests.** `OvertakenOrdersTest`, for every kind of order and three ways of signing. `OldOrdersTest` pins the digests of old logs, and now gives its
orders in their old form. The scripts `log-stale-list-hides-result`, `ledger-repeated-order-acts-twice` (both runs) and `ledger-refused-payout-paid-later` pass unchanged.
