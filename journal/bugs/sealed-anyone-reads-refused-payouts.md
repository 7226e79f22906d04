# Anyone could read which trader could not cover a payout

**Found by** an independent model tester of secrecy.

**How it showed.** After a refused payout, `GET /v1/cancellations` named the account and the reason, with no pass.

**Cause.** That route gives the latest block's commit as proof of the log's height, and a commit holds the order's outcome.

**Fix.** It needs the exchange's pass, which a recovering process can check too. The other open routes were read again: they give listings, results, hashes and the handover's block, or answer only the holder of an entry, a key or a signed order.

**Cost.** The command of 4.0.0 can give no urgent order to 5.0.0's validators in an outage. Nor can a machine whose clock is over 5 minutes off, while fewer than 2q - n are up.

**Test.** `soDoesTheLatestCommitWhoseOutcomeCanNameAnAccount` in `ApiTest`.
