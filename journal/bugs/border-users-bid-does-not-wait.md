# A border user's instruction does not wait through an outage

**Found by** an independent model tester of the desk.

**How it showed.** The desk had heard of the auction, and had not read its lots. In an outage a border user's bid with a ticket got 503, and was never listed as waiting. The owner's waited and was sent.

**Cause.** `User.require` reads the listing once, before `Instruction.persist` begins to try again.

**Fix.** The instruction takes its place in the backlog first, and the read of the listing is tried again like any other. A bid document, which had the same gap for every user, uses the same read. A border user's instruction is logged only once its lots are judged, which is still before it is sent.

**Test.** `LimitedUsersTest.aBorderUsersInstructionWaitsThroughAnOutageThoughTheLotsAreUnread`.
