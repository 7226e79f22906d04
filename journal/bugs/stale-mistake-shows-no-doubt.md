# A stale minority's word made a sound command look mistaken

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** A postponement had added the lot `south`. With only two validators in reach that had missed it, `withdraw-lots day south` said that there is no such lot, and exited with 2.

**Cause.** `ClusterAction` showed its doubt only for exit codes 0 and 1.

**Fix.** It shows it for 2 as well. The code stays 2, since to a trader 3 would say that a mistyped command is stored and may yet count. It does not wait for a quorum to clear the doubt.

**Test.** `StaleAnswersTest.aMistakeThatMayRestOnItSaysSo`.
