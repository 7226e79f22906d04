# A waiting payout made an acknowledged bid unfunded

Found by an independent model tester of the trader's commands.

**How it showed.** An account had 4,000, with a payout of 2,000 waiting between two auctions. It put down 2,000 in each. It won the first,
the payout was paid, and its bid in the second was `unfunded`.

**Cause.** A new deposit was checked only against the funds of its own auction. But its charge comes out of every other auction's funds too.

**Fix.** All deposits together must fit the least funds among this auction and those in which the account has deposits. The folder and
the validators both check that. The order of the closes is not used, since a cancellation or a late cut can change it.

**Cost.** A deposit may be refused that would have fitted, if the later listing closes first.

**Tests.** `AccountsTest.aBidLeavesTheFundsThatAPayoutAndALaterAuctionsBidNeed`, and a case in `RefusalsTest`.
