# `account winnings` failed though one validator had the rows

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** Of four validators, only one had the rows of an auction with a divisible lot, as after 4.0.0's `archive` at the others. `exchange settlement` worked, and `account winnings` said that the bids are archived.

**Cause.** An account's rows come with no proof, so they take the word of 2q - n validators.

**Fix.** If too few have them, the client reads the pages of the account's whole shard, which prove themselves.

**Cost.** That read is as long as the shard. It is made only where the command failed before.

**A confidential auction has no such fix.** A trader may not see the other rows, and without them nothing proves that it has been shown all of its own. One validator may be a liar, who could leave a won lot out.
The certified charge is a total, which misses a lot that was won for nothing. So the command still says that the bids are archived, until 2q - n administrators have run `archive` as the upgrade asks.

**Test.** `WinnersAtOneValidatorTest`.
