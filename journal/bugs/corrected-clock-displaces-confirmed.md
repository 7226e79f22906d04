# A clock that is put right lifts an earlier change over a later one

**Found by** an independent model tester of the trader's commands, who read [the argument](../order-of-instructions.md) for promise 8.

**How it showed.** A server's clocks gained 8 s after its last read. With no network it stored a change to 190, and that command was ended after more than a second.
Another machine then changed the bid to 50, which was confirmed. The server's clock was put right, its desk resent, and 190 was listed as acknowledged and charged. With the clock left wrong, 50 was charged.

**Cause.** `Hindsight.between` counts back by the stopwatch and by the wall clock, and is sure if either agrees with the count forward. Once a wall clock is right again, its count back
is just what it showed at the word. If it was also right at the earlier read, so is the count forward. The two then agree however far the clock had strayed, and the stopwatch's count, which is true, is passed over.
The argument assumes that two faults of the clocks do not cancel, but a correction always cancels the error that it corrects.

**Fix.** Only the stopwatch can bear out the count forward. If it does not, the word takes the earliest time that any slew allows, and stays unconfirmed. The same mistake hid behind a sleep:
a clock that gained, slept and was put right on waking also agreed with itself.

**Cost.** A stored instruction whose machine sleeps or restarts before its next read is sent and counts, but is confirmed only when it is given again. It gives way, with a note, to another machine's word
from the last ninth of the time between its folder's read and itself.

**Test.** `MisreadIntentTest.aClockThatIsPutRightLiftsAStoredWordOverNoLaterOne`, and `OrderTest.aClockThatIsPutRightOnWakingLiftsAStoredWordOverNoLaterOne`.
