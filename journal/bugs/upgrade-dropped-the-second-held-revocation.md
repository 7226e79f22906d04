# An upgrade dropped the second of two held revocations

Found by an independent model tester of the fixes to the exchange's orders, before 7.0.0 was released. Validators on 6.0.0 held two revocations of one account, and were then upgraded.
The account was left with the first one's key, which the second was given to end. The exchange had been told that both would reach the open auction.

**Cause.** Under edition 7 a revocation with an exact height lapses and crosses nothing, since only drafts have one. But 6.0.0 signed every revocation so, and the new rules were adopted before the second was logged.

**Fix.** A revocation crosses as the rules at its signed height say.

**Cost.** Two revocations that were drafted before the upgrade still cross, and leave the account with no key until a third.

**Test.** `OrdersAcrossEditionsTest`.
