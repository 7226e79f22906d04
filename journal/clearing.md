# Clearing a divisible lot

**Problem.** A lot of 673 MW went whole to a bid for 70. Capacity is sold by the megawatt, at one price. The rules are fixed, since outside programs check them, but a
lot's bids are spread over shards, the tally, the audit and the clients all need the same sums, and 6 million bids must clear within a second or two.

**Decision.** `protocol.market` has the rules once, as pure functions on arrays.

| question | choice | the other way |
| --- | --- | --- |
| what a shard sends | its `Demand`, which is a total for each price, and then its `Claims` at the margin | all its bids, which do not fit a message and name their owners |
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

## In the tally

| question | choice | the other way |
| --- | --- | --- |
| new fields in records that releases have hashed | `@Added`: an absent field takes no bytes, and a present one starts with a byte that the next field never does | a second form of the listing, result, page, row, rank and settlement, in Java, TypeScript and JSON. Their first bytes have no tag to tell forms apart |
| how shards agree | two passes before the tally, each certified by a quorum and passed along the shard tree, as tallies are. With one shard they send nothing | one pass with every bid that could win. About half of a real day's bids win, so 6 million would send 75 MB |
| how much a shard reports | only its dearest prices, down to where they pass the offer, and only the claims that can get something | its whole curve. The size now follows the MW on offer, whatever bidders do |
| ties between shards | the decision is a number of MW for each shard, which shares it with the same function | a last rank, or a cap for each account. Those are two forms of decision, and need whole ranks |
| a process that missed the passes | that number is in the result, so the result alone lets it work out its rows | keeping the passes alive after the settlement, or storing them |
| what a row won | stated on its page, with its status | leaving it to readers. They would need the listing's minutes, and the account's rows on every other lot |
| charges | signed with each shard's word that its rows are stored | in the result, where every reader would fetch 40,000 of them, and the results would wait for the sums |
| the demand curve | readers add up the verified rows | a signed curve for each lot. [Confidential results](confidential-results.md) have one, and it takes whole curves across shards |

**Whole lots do not take the passes.** They share the judging of rows and the order of ties (`OpenedRows`). But the winner pays its own bid and is named, and the best bid of each shard already decides it
in one pass. Sending them through two more would only make the standard day slower.

**What the passes cost.** A close crosses between shards five times where it crossed once, and each lost fetch is repeated after 3 s. With three shards, a bare quorum in each and 40% of
all messages lost, a settlement took 33 to 49 s, against 13 to 27 s for whole lots. (We first measured up to 118 s, because the test never told a process that its own shard was alive, so it fetched only from the other shard.) After a restart of a whole shard at any step, both took at most 3.1 s. A liar that offers a value and does
not give it costs up to a second at each crossing.

**The real day again,** on four validators in two shards (`PublishedDayTest`): all 24 prices and 1,921 awards are as published, and the audit passes.

**Processor time.** The passes and the filling take 1.8 to 2.4 s of one thread for 6 million bids, or 0.6 s on four cores. The credit limit first took 7.4 to 8.5 s, which is most of the 3 s for
results even on four. It followed each key's slots through memory, and the rule itself is under half of that. Only the last attempt helped:

| attempt | s for 6 million |
| --- | --- |
| first version, which ranked all the bids of an account that is over its limit | 5.9 to 6.3 |
| ranking only those at the amount where the funds run out. The register had become a quarter wider meanwhile, so the gain, if any, is unmeasured | 7.4 to 8.5 |
| eight scans in the order of memory, each gathering an eighth of the accounts | 80 to 106. I had guessed 3, and did not find the cause |
| one scan by lot that deals the bids into groups of accounts (`ExposedBids`), with a radix sort in the rule. This replaced the second | 1.4, 2.7 and 1.6, against 6.7, 5.8 and 9.5 just before it on a busy machine, and 0.8 to 1.4 in quieter runs. It holds 24 bytes for each bid meanwhile |

## In the rehearsal

A slice of the checker has some accounts and no whole lot, so it cannot clear one. It checks its bids against the published price instead, and leaves ten numbers for each lot. Their sums
allow one price and one set of awards, which `LotSumsTest` shows by trying all of them. Sending each slice's curve would have made the findings grow with the bids.

## Sets in the tally

A member goes on its line when it is filed, and the close takes the incomplete ones off. Adding members only once their set is complete, as first planned, does not work: a later batch can bring
a rival for an index, so nothing is final before the cut. Doing it all at the close would put a hash-table lookup for every member on one thread there.

Each set's hash is checked once during bidding, and again at the close only if the set has changed. Only its earliest commit is tried, since 50,000 commits of 50,000 members would hash 80 GB.

A commit has no row, but a client whose commit met the close must learn its fate, and "excluded" would be false for one that counted. So the first member's row names it.
