# With restarted validators, `withdraw-lots` and `postpone` sent no order

**Found by** an independent model tester of the market's rules.

**How it showed.** All four validators stopped, and two came back before the close. They held a suspension, but a withdrawal of lots was never sent, and the lot was sold.

**Cause.** Both commands first read the listing, and a process refused every read until its recovery had ended, which takes a quorum.

**Fix.** A recovering process serves its stored listings, which their ids prove. To a reader that asks with `recovering=1` it also gives the auctions, marked as without a quorum. So every urgent order works there, by name too. Accounts stay closed, since an old disk may lack a revocation.

**Rejected.** Answering every reader so would have given stale answers to 4.0.0's TypeScript clients, which ignore the mark.

**Cost.** One more query parameter. Validators on 4.0.0 still refuse.

**Test.** `validatorsThatRestartInTheOutageHoldEveryUrgentOrderHoweverLarge` in `LostQuorumTest`, which gives all five urgent orders.
