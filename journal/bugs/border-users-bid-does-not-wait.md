# A border user's instruction does not wait through an outage

**Found by** an independent model tester of the desk.

**How it showed.** The desk had heard of the auction, and had not read its lots. In an outage a border user's bid with a ticket got 503, and was never listed as waiting. The owner's waited and was sent.

**Cause.** `User.require` reads the listing once, before `Instruction.persist` begins to try again.

**Test.** `LimitedUsersTest.aBorderUsersInstructionWaitsThroughAnOutageThoughTheLotsAreUnread`, which is expected to fail.
