# `exchange ready` misjudged a cluster of small heaps

**Found by** an independent model tester of the node, and by the model that fixed its find.

**How it showed.** It said that a shard takes 3,600,000 entries whatever the heaps were. With all validators `short of memory` it said that no auction can be opened, though the one that they held opened.

**Cause.** The first figure was the constant. The second sentence served for every shortfall but refilling.

**Fix.** It adds what a quorum's heaps hold if that is less, and has a sentence for a quorum that is only short of memory.

**Test.** `ReadyTest`.
