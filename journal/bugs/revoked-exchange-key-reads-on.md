# A revoked key of the exchange went on reading

**Found by** an independent model tester of the exchange. The case of a validator that is cut off was a known limit.

**How it showed.** After a handover, `revoke-key` succeeded, and the key still read confidential bids and exported every balance from the old cluster.

**Cause.** A validator judged the exchange's passes by its own ledger, even if that had ended or heard no quorum.

**Fix.** `Access` takes the keys from one place. After a handover that asks the present cluster, so later keys can read old auctions too. The log, checkpoints and confidential bids also need a quorum's word that the ledger is current.

**Cost.** Each such read takes a round trip among validators, and none is served in an outage. An old cluster serves them only while it reaches the present one, also for the handover itself.
Balances and payouts are still shown without a quorum, marked as doubtful, since the exchange needs them in an outage.

**Tests.** `HandoverWithRootTest` and `CutOffExportTest`.
