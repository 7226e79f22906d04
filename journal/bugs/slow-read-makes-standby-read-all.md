# One change from a standby makes every folder read all the books

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** A standby folder lists the day's first book. The main machine then sets 17 books of 25,000 rows, and the last has the bid `peak` on another line. On a healthy cluster, the standby's `bid withdraw peak` exits with 3 after 32 s.
A new folder then needs 70 s to withdraw another bid.

**Cause.** The standby's read takes over a second, so its withdrawal goes as a conditional change that names the first book. `Skipping` skips no book after the lowest revision that any such change names, for the rest of the auction.

**Test.** `WarmStandbyTest.afterItsWithdrawalANewFolderStillSkipsTheSweptBook`, which is expected to fail.
