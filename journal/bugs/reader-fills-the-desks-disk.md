# A user who may only read can fill the desk's disk

**Found by** an independent model tester of the desk.

**How it showed.** Each of a reader's large calls got 403, and left 18 MB of rows in the account's folder for good. With a full disk the desk sends nobody's instructions.

**Cause.** `DeskServer.take` calls `DeskLog.begin`, which stores every row, before `User.require`.

**Fix.** `DeskLog.admit` runs the check, and logs a call that it stops with at most 2,000 bytes of rows. Each refusal still adds two lines.

**Test.** `LimitedUsersTest.aReadersRefusedCallLeavesLittleOnTheDisk`.
