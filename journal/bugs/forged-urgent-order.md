# Any key that the exchange ever had could forge the root's signature

**Found by** an independent model tester of the validators.

**How it showed.** A revoked `read` key signed a revocation of a trader's key, and named the root beside itself with zeros for a signature. It was logged, and the forger had the account. Sent to fewer validators, it kept an auction from closing.

**Cause.** The route for urgent orders checked one signature, and the core took that for all. Voters did check, but each leader stored its own proposal unchecked, and later voted for it.

**Fix.** The log holds, pools and proposes only a `Verified`, which only the check of every signature makes. At the start it deletes a stored order that fails the check, and gives no first vote to a stored proposal that does.
That proposal is kept, since a quorum may be locked on it. An audit already failed for such a block, and now names the order.

**Cost.** One more check of each urgent order, on a thread of its own. Bids are untouched.

**Tests.** `ForgedOrdersTest`, `UnsignedOrdersTest` and `LyingQuorumTest`.
