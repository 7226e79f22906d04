# `bid list` showed a withdrawn bid as void

**Found by** the oracle, in two generated histories.

**How it showed.** The list exited with 1 for a bid that the trader had taken back: once after an empty book, a revocation and the close, and once after a withdrawal between a revocation and a suspension.

**Cause.** The rows of a revoked book do not prove its commit. And the withdrawal lay on the new key's line for the reference, where only words that count were looked for.

**Fix.** A commit that validators show ends a void bid, and so does a later void word on another of its reference's lines. Such a bid competes in neither case, so it cost nothing.

**Tests.** Two in `CautiousAnswersTest`, which were marked as failing.
