# A liar could have a bid opened that was refused as `wrong_shard`

**Found by** a model reader of the opening, and shown in a test. It has not been run on real processes.

**How it showed.** A program seals a bid for a shard that is not its account's, and is refused for good. A liar that puts it in its own lane there got shares of it, and so its amount after the close. The bid never counted.

**Cause.** Only a bad signature or a barred key kept an entry from getting shares.

**Fix.** Under the rules of 5.0.0, a key is also barred in every shard but its account's. That goes by the accounts at the auction's first cut, since validators and the audit must agree on it,
and a shard can finish its shares before the close entry.

**Cost.** With several shards, an enrolment during an auction makes each process look over its keys and chunks again, as a suspension does. That was not timed.

**Test.** `BarredBidsTest.aBidForAnotherShardThanItsAccountsIsNeverCombined`.
