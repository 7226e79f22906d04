# The desk drops a withdrawal whose ticket is collected after more than 5 s

**Found by** an independent model tester of the desk. Not fixed.

**How it showed.** A program sent a withdrawal with `Prefer: respond-async` while two of four validators paused for a moment, and got 202 and a ticket. It asked for the answer 10 s later, and got 409,
"its caller no longer waited for it". The bid was charged. Asking twice a second works, and so does the same program with 4.0.0.

**Cause.** `Presence.waits` takes a caller for gone unless it asks within 5 s of the desk's read. The API allows ten minutes to collect a ticket, and names no shorter time.
By reading, the same befalls a page that is closed just after *Withdraw* in an outage, and a hidden tab that asks once a minute.

**Test.** `SlowCollectorTest`.
