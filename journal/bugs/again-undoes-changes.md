# `bid again` undid changes that were repeated after the close

**Found by** an independent model tester of the command line and the client.

**How it showed.** Changes from an outage were repeated as told, and refused as closed. After the postponement the old price and the withdrawn bid
came back.

**Cause.** A refusal erased the instruction, though that close never took effect.

**Fix.** `Family.lastWord` passes over neither `closed` nor `cancelled`, and never over a withdrawal. Other refused bids are named.

**Test.** `CarryOverTest.instructionsThatTheCloseOfTheCancelledListingRefusedAreTheLastWord`.
