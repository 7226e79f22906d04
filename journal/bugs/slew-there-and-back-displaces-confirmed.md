# A clock that is slewed there and back misdates a stored change

**Found by** the author of [the argument for promise 8](../order-of-instructions.md). A second reader, a model, found its mirror.

**How it showed.** On paper, a stopwatch gained 10 s before a change in an outage, and lost them before the next read. The change displaced a later, confirmed one. In the mirror a slew makes up for a pause, and the change is confirmed with too early a date.

**Cause.** A time service slews the only stopwatch that Java has, so the counts from both reads agreed.

**Fix.** A word that lacks its date keeps `Slew`, the stopwatch's lead over Linux's raw clock, and the count back leaves out what has been slewed since. After a restart that also narrows the margin from a ninth to a thousandth.
The raw clock did not become the stopwatch, since it drifts by seconds a day, and a folder that last read yesterday could then confirm nothing.

**Cost.** Other systems are as before. A word whose next read comes many hours later may stay unconfirmed, as that drift passes a second. The first such word of a process waits for a native call to be linked, and 4.0.0 cannot read a folder that has one. No real time service has been tried.

**It stayed open in 5.0.0** where the system does not tell its slew (`MisreadIntentTest.aSlewThatTheSystemDoesNotTellLiftsAStoredWordOverNoLaterOne`). A margin of a ninth for words with no such figure was built, and passed that case and the trader's tests.
It was taken back for [the reason that an earlier one was](../order-of-instructions.md#what-cannot-be-ordered): with sound clocks, a change from a long outage would lose to an earlier one.
By their makers' manuals, macOS and Windows never slew the counter that Java reads. Neither was tried.

**Since 6.0.0** [no change is stored without the time](../no-instruction-without-the-time.md), and `Slew` is gone. `TimingTest` covers a request that waits on a slewed stopwatch.
