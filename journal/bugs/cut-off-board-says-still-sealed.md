# The board of a validator that was cut off said that opened bids were still sealed

**Found by** a model developer, who asked what an honest validator's board can get wrong.

**How it showed.** A firewall cut one of four validators off from its peers, and the others published the result. Its board said "Still sealed", that no bid could be read, and that deposits stayed held.

**Cause.** The page took a validator that hears no quorum for a cluster that has none.

**Fix.** Such a board now says "Past the close", gives the stage and the bids as unknown, and names both causes. Before the close it says that it may have missed a cancellation.
A validator that lies is another matter, and [has no fix](desk-believes-one-validator.md).

**Cost.** In a true outage the board no longer says for certain that the lots are sealed.

**Test.** `browser.test.ts`, "the client's bid stays sealed without a quorum".
