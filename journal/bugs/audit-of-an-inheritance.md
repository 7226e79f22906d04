# An audit passed unproved inherited balances, and failed a repeated handover

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a handover by 1.2.0, the successor's first audit said `PASSED` with no trust. After a repeat of `hand-over`, the next audit was `UNCHAINED`.

**Cause.** The audit looked for one form of the order, whether or not it had any effect.

**Fix.** It asks for trust at the block in which the ledger gains its predecessor, in either form.

**Cost.** A chain that began so keeps its `PASSED` until that first auction is audited again.

**Test.** `HandoverTest.anAuditDoesNotTakeInheritedBalancesAsProved`.
