# Validators held no deposit for a bid that stood

**Found by** the model that wrote [the rules for marks](../marks.md), on paper. A second reader made the test.

**How it showed.** A bid with no mark replaced one with a mark, and a withdrawal by that mark freed its deposit. Then an entry with the mark arrived for another line, dated between the two bids.
So the second bid had taken over no mark, and stood. The account could spend its deposit again, and a bid with a receipt would be `unfunded`.

**Cause.** `Marks` kept only a mark's latest revision, and never looked at an ended bid again.

**Fix.** Once a mark has ended such a bid, `Marks` notes the span of the revisions that come out of order, and a bid that the span touches holds again. Two such entries around a bid can make it hold needlessly.

**Cost.** A bit for each mark, and 96 bytes and a walk of the lot where it happens.

**Test.** `MarksTest`, with that history and 20,000 random orders.
