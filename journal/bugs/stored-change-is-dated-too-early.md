# A change in an outage lost to an earlier one

**Found by** a model's review of the design. The case of a restart was written down as a limit of 4.0.0.

**How it showed.** A folder that had last read a day ago stored 50 in an outage, five seconds after another machine had confirmed 900, and 900 stood. After a sleep, a restart or a setting of the clock, it lost to any word since its last read.

**Cause.** The date was fixed when the word was stored, 8.6 s early for each day, or not at all. Nothing that a later read showed of the clocks was used. A book or a withdrawal of a lot was even confirmed with such a date.

**Fix.** The next read dates the word from both sides. Without a reading before, it counts back alone, as far as is safe. A book is set again with its date. See [the argument](../order-of-instructions.md#a-command-that-gets-no-read).

**What remains.** Without a reading before, the order cannot be told within a ninth of the outage's length, nor at all if the machine's clocks stop again or are wrong. The other machine's word then stands, and lists ask the trader to decide.

**Cost.** A second entry for such words.

**Test.** `OrderTest.aFolderThatLastReadADayAgoOverridesAWordOfSecondsBefore` and `aChangeAfterARestartIsCountedBackFromTheNextRead`.
