# A return to an ended key was promised

Found by an independent model tester of the fixes to the exchange's orders. In one outage the exchange revoked an account's keys in favour of A, then of B, and then of A again.
The last command said that its order would reach every open auction. But the second had ended A for good, so the last was refused, and B went on working.

**Cause.** A holder judged a revocation against its ledger, and looked only for held ones with a later date.

**Fix.** It also says that it does not hold one whose key an earlier held revocation will end. The command then promises nothing, and its repeat says that a new key is needed.

**Test.** `HeldBarsTest.aReturnToAKeyThatAHeldRevocationEndsIsNotPromised`.
