# Clearing a divisible lot

**Problem.** A lot of 673 MW went whole to a bid for 70. Capacity is sold by the megawatt, at one price. The rules are fixed, since outside programs check them, but a
lot's bids are spread over shards, the tally, the audit and the clients all need the same sums, and 6 million bids must clear within a second or two.

**Decision.** `protocol.market` has the rules once, as pure functions on arrays. No listing uses them yet.

| question | choice | the other way |
| --- | --- | --- |
| what a shard sends | its `Demand`, which is a total for each price, and then only the bids at the margin | all its bids, which do not fit a message and name their owners |
| equal parts | one cap for every account, found by sorting what the accounts ask | rounds of sharing with fractions, which give the same parts |
| products past 64 bits | `Delivery` caps them at one cent above the most money that exists | `BigInteger` for every bid. No rule needs to know by how much a sum is too large |
| the credit limit | take the dearest bids until one does not fit: one sort and one pass | drop the cheapest and add up again, as the rule is worded, which is quadratic or worse |

The tests compare each with the slow wording of its rule on random cases: a megawatt at a time, `BigDecimal`, and dropping bids one by one.

**A real day.** JAO's auction from Hungary to Serbia for 2026-10-01 has 24 lots and 1,921 bids. With equal parts, all 24 prices and totals and all 1,921 awards are as JAO published them.
Filling ties in rank order gets 1,915 awards. JAO's terms are not stated, so the data is not in the project.

**Cost,** on one thread of a busy machine, four runs each, the first cold:

| work | ms |
| --- | --- |
| 6 million bids on 8,000 uneven lots, half of the prices on round numbers | 785, 622, 613, 574 |
| the limit of one book of 100,000 bids | 70, 24, 33, 32 |

Lots are independent, so the first divides by the cores.
