# `account winnings` failed though one validator had the rows

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** Of four validators, only one had the rows of an auction with a divisible lot, as after 4.0.0's `archive` at the others. `exchange settlement` worked, and `account winnings` said that the bids are archived.

**Cause.** An account's rows come with no proof, so they take the word of 2q - n validators.

**Fix.** If too few have them, the client reads the pages of the account's whole shard, which prove themselves.

**Cost.** That read is as long as the shard. It is made only where the command failed before.

**A confidential auction is still open.** A trader may not see the other rows, so the command says that the bids are archived, until 2q - n administrators have run `archive` as the upgrade asks.
The first argument was that no fix exists, since one validator could leave a won lot out.

**A second reader,** a model, disagrees. Each divisible lot's bulletin names its winners, and one validator can prove it, as it can each of the account's own rows. So no won lot can be left out.
Only some of a won lot's megawatts could be, which a certified charge would show unless the price is nothing. A fix therefore exists for most cases, and has not been built.

**Test.** `WinnersAtOneValidatorTest`, whose second case is expected to fail.
