# A process that moved dropped its urgent orders

Found by a model reader of the handover. A cancellation that only the old machine held was never logged. The successor could also promise to hold an order against which the old machine had voted.

**Cause.** The memory of the log had neither the held orders nor the proposed blocks.

**Fix.** The successor fetches both, with the orders' sightings, before it answers or votes (`Bequest`). They come one at a time, since together they can exceed a message. Only the machine that has all of a validator's promises says that it holds an order.

**Cost.** A round trip for each, and at least one.

**Tests.** `RunningReplacementsTest`. It was also played on real processes.
