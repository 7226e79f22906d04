# The desk dated a call by its caller's clock

**Found by** an independent model tester of the desk, in two ways.

**How it showed.** A put that lay in a stopped desk for 8 s overrode a withdrawal from that time. And behind a forwarded port, a caller whose clock was 30 s slow lost a saved withdrawal to an older bid.

**Cause.** The desk took the difference between `Gavel-Given` and its own clock off the date. The present was derived from that date, so a later word passed for a wrong clock's, and the put was lifted above it.

**Fix.** Every answer has the desk's time, and callers count from that. A hold-up never dates a call. It makes the call read first and give way to what it finds, and after 5 s the call is refused. A word is earlier only if its date or its stamp says so.

**Cost.** A program on another machine that sends its own clock in the header is refused if that is 5 s slow.

**Tests.** `test_stalled_desk.py`, `test_the_callers_clock_does_not_matter` and `TimingTest`.
