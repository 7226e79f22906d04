# Validators that waited for a quorum did nothing meanwhile

**Found by** a whole day on separate machines, with no quorum over the close and every validator restarted.

**How it showed.** 13 validators had been up for 28 s when the 14th started. They still took 4 s to check the cut's batches and 7 s more for the shares, and the result came 19.3 s after the quorum's return.

**Causes.**

- Filing was driven only by the auction's round, which waits for recovery, and recovery waits for a quorum.
- Shares are made when an opener asks, and none asks without a quorum.
- The last to start made its shares on longs. The compiler takes the hottest method first, so filing kept the vector routines waiting for up to 17 s.

**Fix.** A recovering process files its firm batches. Without a quorum it makes the blinded shares of what has no combination, and they stay in memory until recovery has ended.
The vector routines are compiled after a twentieth of the usual calls, before the compiler's queue fills. [The figures](../the-close.md#a-quorum-that-returns-after-the-close) are with the close's.

Until recovery has its boot number, the latest that a process knows is the last boot's. So "this boot's own lane" became one rule, `Self.hasOpened`. Otherwise the last boot's bids would have taken no room.

**Cost.** Shares that a bar or the cut makes needless, at a time when the cores are idle.

**Tests.** `WaitingForAQuorumTest`, and `RestartTest.thoseThatWaitForAQuorumMakeTheirSharesMeanwhileAndSendNone`. The last to start still files every bid, which `HeaderIndexTest` shows.
