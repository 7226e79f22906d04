# A killed put could be dated up to 20 s ahead

**Found by** a reviewer of the promises, before the release.

**How it showed.** By reading. In the rush a program dates a put by a time that may be 3 minutes old. If a time service has slewed its stopwatch since, the date is ahead, and a put that is killed cannot wait for it to pass. It then beats another machine's later word.

**Cause.** 6.0.0 set a ninth aside for a slew, which dated sound machines' puts early. Its successor set nothing aside.

**Fix.** `Slew` measures the gain against `CLOCK_MONOTONIC_RAW`, which no time service touches, and `CarriedTime` takes it off. So neither machine is misdated.
Asking for the time, or sending a second entry with a better date, would have added load in the rush. Trusting a clock that was right at the last answer misses a slew that begins later.

**Cost.** One native call for each date and each answer. It is linked 2 s into a program's life, so commands do not pay for that. A machine whose hardware counter itself runs fast is still covered only by the wait before the answer.

**Test.** `CarriedTimeTest`.
