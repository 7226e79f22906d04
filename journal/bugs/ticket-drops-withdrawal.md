# The desk drops a withdrawal whose ticket is collected after more than 5 s

**Found by** an independent model tester of the desk. The fix for [a call that timed out](connector-timed-out-book-displaces-confirmed.md) caused it.

**How it showed.** A program sent a withdrawal with `Prefer: respond-async` while two of four validators paused for a moment, and got 202 and a ticket. It asked for the answer 10 s later, and got 409,
"its caller no longer waited for it". The bid was charged. Asking twice a second works, and so does the same program with 4.0.0.

**Cause.** `Presence.waits` takes a caller for gone unless it asks within 5 s of the desk's read. The API allows ten minutes to collect a ticket, and names no shorter time.
By reading, the same befalls a page that is closed just after *Withdraw* in an outage, and a hidden tab that asks once a minute.

**Fix.** Only a caller that hung up before its ticket is gone. One that is silent is *away*, and its instruction is carried out. It may have given up and said something else, so the instruction
takes its usual date only if that lies within a second of the call. Otherwise it takes the earliest, and is confirmed once a read dates it or the caller asks within 30 s.

**Cost.** A silent caller's instruction leaves up to a second later, or 250 ms near the close, and takes one more reading of the clocks.

**Test.** `SlowCollectorTest`, and `OrderTest.aCallWhoseTicketIsNotAskedForIsDatedBeforeItsCallersNextInstruction`.
