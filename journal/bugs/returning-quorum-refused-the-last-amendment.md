# A returning quorum refused the last amendment

Found by an independent model tester of the fixes to the exchange's orders, before 7.0.0 was released. Validators held a suspension and an amendment to 80 MW through an outage.
An amendment to 20 MW that was given as the quorum returned was refused with exit code 1, and 80 MW stayed on offer. A second revocation could lose in the same way.

**Cause.** A quorum tells the log's height before it has logged what it holds. The client signed that height as exact, which the ledger takes for a draft's: anything that is logged above it wins, whatever its date.

**Fix.** The client signs amendments and revocations as `AtLeast` with a quorum too. Other urgent orders keep the exact height, since an earlier one on their topic does the same thing.

**Cost.** Such an order that is left undecided is ended only by one with a later date, so not by an older draft.

**Test.** `ReturningQuorumTest`, with `StaleHeightsTest` for the ledger's part. `HeldBarsTest` had stopped signing exact heights, and now runs with both forms.
