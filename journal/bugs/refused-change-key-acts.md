# A key was changed after the repeat had been refused

**Found by** an independent model tester of the cluster's money and orders.

**How it showed.** A `change-key` with neither option reached only a validator that was cut off. An auction was listed, and the repeat said "nothing was changed". When the partition ended, the first attempt changed the key.

**Cause.** The command refuses by itself while an auction is open, and logs no drop on the key's topic.

**Fix.** It logs that drop first, by the code that `list` and `postpone` use. If the account then has the key, it says so and does not refuse.

**Cost.** That refusal takes a block, and a quorum. The drop also ends a revocation that no validator holds yet, as any order on the key does.

**Test.** `RefusedKeyChangeTest`.
