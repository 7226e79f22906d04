# `cluster up` waited ten minutes for a process that had sealed early

**Found by** a model's review of false answers.

**How it showed.** After a clock had run past an open auction's close, `cluster up` waited ten minutes, gave up, and killed the processes that it had started.

**Cause.** It waited until every process could give receipts. One that has sealed early cannot until that auction ends, nor can one that is short of memory.

**Fix.** It also stops waiting once all have recovered and the others hear each other, and names those that take no bids.

**Cost.** None.

**Test.** `ClusterUpTest`.
