# An undated withdrawal lost with no warning

**Found by** a model tester of the trader's commands. It was a known issue of 4.0.0.

**How it showed.** A machine whose clock was wrong withdrew a lot in an outage. Another machine's earlier bid on line 2 stayed, `bid list` called it acknowledged and exited with 0, and it was charged.

**Cause.** The list looked for undated instructions only on the bid's own line, and a sweep that is below a line's words is not on it.

**A wrong lead.** The first test passed while the script failed. Its clock stayed as it was after the withdrawal, so the next read could count back. The script's is put right in between.

**Fix.** `Unordered` looks at every instruction that would have ended the bid with a later date: those on its line, its lot's sweeps, and those with its reference. The warning is now an alert, so `bid list` exits with 1 and Python's `book()` raises.
It ends when that folder gives another instruction for the bid, or when the bid is changed after a read that surely followed the undated one.

**Test.** `TellingTest.soDoesAWithdrawalOfALotWhoseBidIsOnAFurtherLine`.
