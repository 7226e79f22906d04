# A rehearsal reported broken order on a sound day

Found by a model reviewer, whose independent checker passed the same record.

**How it showed.** `gavel rehearse` counted 80,903 breaks of `order` while the machine's wall clock was being slewed by 0.5%.

**Cause.** The record's clock was set from the wall clock once, and then ran on the monotonic one. Validators stamp by the wall clock, so after a
minute the two were 300 ms apart, and stamps seemed to lie outside their requests.

**Fix.** The record reads the wall clock each time, and never goes back. The check and its tolerance are as they were.
The care that was taken in pairing the two clocks has gone, and its test with it.

**Cost.** A step of the wall clock now shows in the waits that span it.

**Test.** `DayClockTest`. The old class had no way to be given a clock, so this test cannot be run against it.
