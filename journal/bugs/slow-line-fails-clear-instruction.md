# On a slow line a clear instruction fails

Found by the oracle, in memory. Neither case has been tried on real processes, and neither is fixed.

**How it shows.** A machine whose last read had slow answers changes a bid while its questions are slow. The change loses to another machine's earlier one, and exits with 1.
And a running program whose questions are slow cannot place a bid after a revocation, since it still counts the void one.

**Cause.** Not traced. Both commands seem to stop waiting for their read, and to go by the folder.

**Tests.** `aChangeOnASlowLineBeatsAnEarlierOne` and `aVoidBidDoesNotStopANewOneOnASlowLine` in `OrderOfInstructionsTest`, which are expected to fail.
