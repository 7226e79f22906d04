# A drafted revocation did not lapse, and voided the new key's bids

**Found by** an independent model tester of earlier leads.

**How it showed.** Two revocations of one account were drafted. The first was sent, and the trader bid with its new key. The second then left the account with no key.

**Cause.** The ledger could not tell a draft from a revocation that had waited out an outage, so it ruled that the two had crossed. The direct command ended that danger with a repeat, which `send` cannot sign.

**Fix.** Only an order that was signed without a quorum can cross. A draft names the log's exact height, so it lapses. The direct command's repeat has gone too.

**Cost.** It needs the rules of 7.0.0.

**Tests.** `SentDraftsTest.theSecondOfTwoDraftedRevocationsLapses` and `ThreeOrdersTest`.
