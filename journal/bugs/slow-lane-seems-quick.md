# A slow cluster took too many copies, and the test's bound had been fitted to that

**Found by** the check of the promises. The bound on requests that reach a core went from 1.1 to 1.3 for each bid, after a run gave 1.19.

**Cause.** A validator judged its pace by the age of its oldest batch without a receipt. Once it had turned clients away, its lane was empty or young,
so it looked quick and took the next copies. Printing each copy that was taken showed paces of 0 to 140 ms, while every receipt took over 300.

**Fix.** It also goes by how long its last receipt took, for as long again and at most 600 ms. The bound is 1.1 again.

**Cost.** After one slow receipt, a few more first requests are refused and pay a round trip. That has not been timed on real machines.

**Test.** `ClientPolicyTest.aClusterThatTurnsVerySlowTakesFewOfTheCopies`, which gave 1.135 without the fix.
