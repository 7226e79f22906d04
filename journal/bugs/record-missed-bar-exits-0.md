# A bar that missed the close exited with 0

**Found by** an independent model tester of clients' records under faults.

**How it showed.** The exchange's link was down from before a close until the settlement. `suspend` and `change-key --revoke` then exited with 0 and named only tomorrow's auction, though both accounts had won today's.

**Cause.** An order's outcome names only the auctions that are unsettled when it is logged.

**Fix.** The command also reads the account's keys in each auction that has closed since the order was first given, by a new route for the exchange, and reports it as reached or missed. An attempt that reached nobody leaves no trace in the cluster, so its time is kept in a file beside the key until an outcome has been reported. The last close before that is named too, for a repeat from another machine, but does not change the exit code.

**Rejected.** Exit 1 for any auction that settled in the last day would fail every routine suspension. Widening the outcome would change the ledger's rules.

**Cost.** A synced file before the order, and a few reads after it. If those fail, the command exits with 3 and says that the order has taken effect.

**Test.** `MissedBarTest`.

**No fix for another machine.** If the first attempt reached no validator, the cluster and a second machine are exactly as they would be with no attempt. So the command there cannot exit with 1 for this repeat and with 0 for a routine suspension after a close.
It names that close in both cases. `MissedBarElsewhereTest` is expected to fail.

A second reader, a model, checked this argument. It holds: the two cases give that machine the same inputs.
