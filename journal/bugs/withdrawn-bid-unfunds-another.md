# A withdrawn bid took the funds of one that stood

Found by an independent model tester of the clients.

**How it showed.** An account bid on two lots, withdrew one bid, and used the freed deposit in an auction that closed earlier. It won there. In
the later auction its standing bid was then `unfunded`. With a lowered deposit in place of the withdrawal, it paid 990 where 500 was acknowledged.

**Cause.** The tally walks an account's entries in rank order, and each took its whole deposit until its change's turn. So an auction needed the
highest total that the account ever had in it, while traders and validators counted the present one.

**Fix.** An entry takes the least of its own deposit and of what the later changes that override it take (`LeastDeposits`). What a bid holds in
the walk is then never more than its last word's deposit, so last words that fit the funds are all funded. The change that an entry counts on
finds its own amount freed and cannot fail, so whatever stands at the end has taken its whole deposit, and a winner can always pay.

Auctions that an earlier release listed keep the old rule, by `Auction.listedSinceUpgrade`, in audits too.

Two simpler rules were set aside:

- Walking only the last words lets a later bid take an original's funds, when its replacement turns out unfunded. An unfunded change must change nothing.
- Using the old walk only for accounts that overspend leaves a cliff. One stray bid would bring the whole fault back.

Having clients count each auction's highest total needs no new rule, but a withdrawal would then free nothing for other auctions.

**Cost.** One more pass over the entries of each account whose deposits, withdrawn ones included, exceed its funds.

**Tests.** In `RulesTest`: the case itself under both rules, all 720 orders of six entries whose last words just fit, and random days against
the naive model under both rules, which also check that what stands never exceeds the funds. The simulator's and the rehearsal's models follow.
