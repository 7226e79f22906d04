# A numbered row ended one bid and gave way to another

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** With no read, a row put `a` on line 1 over a bid of 50. Another machine had placed `a` on another line. The row gave way to that, and line 1 was left empty.

**Cause.** The row ends the bid on its line as soon as it arrives, and gives way only after a read.

**Fix.** A row that replaces a bid which its folder knew no longer gives way for its reference. It is the later instruction, so it takes its date and ends the other bid.

**Rejected.** To seal the 50 again would lose its rank, and fails for a write-only bid. A conditional entry would lapse only for what is below its earliest date.

**Cost.** The reference moves to the row's line, where a command with a read would have stopped. The manual says so.

**Test.** `WrongBidTest.aRowThatGivesWayLeavesItsLineAsItWas`.
