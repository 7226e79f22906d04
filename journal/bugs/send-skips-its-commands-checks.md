# `exchange send` made none of its command's checks, and gave an answer of its own

**Found by** independent model testers of the exchange's orders and of earlier leads.

**How it showed.** It handed over to a cluster that had stopped, for good. It added a shard with no quorum, so the next auction had no result. A revocation that had missed a close exited with 0.

**Cause.** The checks ran only when the draft was made, and `send` was a second path to the log.

**Fix.** [One path](../one-path-for-orders.md): each kind of order has one method, which the direct command, `--draft` and `send` all run.
Two more of the kind turned up by reading. A draft that was sent again exited with 0 after a later order had undone it, and a validator's consent to a cluster outlived the next ceremony. Now `send` asks whether its order is superseded, and a validator consents to one successor at a time.

**Cost.** Up to three more reads for each `send`. Some of its answers need a granted key.

**Tests.** `SentDraftsTest`, `DraftedHandoverTest` and `ThreeOrdersTest`.
