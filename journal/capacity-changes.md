# Changing a lot's megawatts

**The problem.** In a trial as the exchange, one hour of 0 MW refused a whole listing. Cutting a lot from 100 to 60 MW took a postponement, which cancels every bid, and after the close nothing could be cut.

## Amendments

An amendment shares the deadline and the holding of [a withdrawal of lots](withdrawn-lots.md). But withdrawals commute and amendments do not, and an outage can hold several.

| how two are ordered | outcome |
| --- | --- |
| one topic for each auction, so the first to be logged overtakes the rest | an amendment of another border, held by all 21, would be refused as `too_old` |
| the log's order | an attempt that waited in a paused validator could undo a later amendment |
| by date | a stolen key could date one a nanosecond before the close, and no honest one could follow it |
| **for each lot, by the signed height and then the date** | chosen. The height is capped at that of its own block, so whatever is signed after that block wins |

Two traps followed from it. "Back to 100 MW" looks like a repeat while the cut to 60 is still held, and validators hold no repeats, so an amendment that is in time is never one.
And in 60, 80, 60 the first was taken to cover the third, and then overtook it. `CapacityTest` has both.

With 0 MW on offer the margin comes out at the reserve, and I feared that every dearer bid would be filled. No test failed when my guard was taken out again: a lot that sells nothing has no price, and fills no bid. So the clearing has no new rule.

A postponement may be given the first file again, and would then oversell a lot that was cut. It keeps an amendment where the file has a figure that one replaced, and takes any other figure as the newer word.

## Curtailments

The ledger must not refund more than an auction charged, and it keeps no charges.

| option | cost |
| --- | --- |
| keep each auction's charges | about 5 bytes for each winner in every snapshot, for auctions that are never cut, and a limit on how far back one can go |
| check the rows in the ledger | 2,000 lots' pages in one order |
| bound by all that the account has ever paid | a market key could hand back years of charges |
| **the order brings the shards' certificates of the charges** | chosen. Only curtailed auctions leave anything in the ledger |

An account ends up charged what its remaining MW would have cost, rounded once, so the refund is a difference of two charges. Pricing the lost MW by themselves is a cent off for 61 MW cut to 30 at 5.01 for a quarter of an hour.
Differences of running refunds, which is how rows share a charge, can be negative. So each row takes its run of the lost MW.

A curtailment lies in the log after its auction's export ends, and the next export lacks the rows. So an export carries the blocks of its own curtailments, which prove themselves.

## Times

One run each, with the JVM's start, on four validators of a busy 32-core machine. The day had 1.5 million bids from 40,000 accounts on 2,000 lots. `benchmarks/exchange-speed.sh` times the same commands on one account's bids.

| command | time |
| --- | --- |
| `curtail`, 95 lots and 14,759 refunds | 1.8 s |
| `curtail`, 1,915 lots and 38,273 refunds | 7.9 s, of which about 7 read the rows, as `settlement` does |
| its repeat | 0.9 s |
| `settlement`, before and after | 7.0 s and 7.5 s |
| `audit`, with both curtailments | 15.4 s |
| `amend`, 2,000 lots, with the cluster on four cores | 1.9 s |
| `amend`, 20,000 lots beside 400,000 accounts, likewise | 3.2 s |

For all 40,000 accounts, the rows' charges less their refunds came to the settlement's and to the ledger's. A curtailment was not timed on 15 million bids. It reads only its own lots' rows, and over 50,000 refunds take several orders.

The simulator first signed all of an auction's curtailments at one height, so each but the first was overtaken, and a planted bug in the running bound went unseen for 150 days. It now shows within ten.
