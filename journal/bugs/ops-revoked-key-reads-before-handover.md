# A key that was revoked after a handover still read its old bids

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a handover, `change-key --revoke` succeeded, yet the stolen key still listed the account's confidential rows from the old cluster.

**Cause.** An old validator judged keys by its own ledger, which ended at the handover.

**Fix.** Before it gives a key its entries, confidential rows or balance, it asks the present cluster whether that key is revoked or its account suspended. `LaterBars` does so as a client, and follows further handovers.

**Rejected.** Refusing every key after a handover would take the old awards from every trader. Sending the bar to the old validators would miss any that was down, and one is enough for a thief.

**Cost.** Those reads at an old cluster need a quorum of the present one, on 5.0.0 and in reach. After a restart they need the clusters in between too. Results and public rows do not. Whoever knows a public key can now ask whether it is barred.

**Test.** `aKeyThatIsBarredLaterReadsNothingFromAnOldCluster` in `FollowingHandoversTest`.
