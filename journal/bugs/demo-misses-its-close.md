# The demo's bids missed its close on a small machine

Found by a model reviewer, on four cores.

**Cause.** Bidding lasted 12 s on any machine, while 21 cold validators share the cores and the nine bids go one after another.

| attempt, one run each, on cores that others also used | outcome |
| --- | --- |
| time the same bids in a trial auction, and allow twice that | on four cores it chose 31 s, and all nine had receipts. On two, the start took 162 s and the trial timed out |
| the same with only the quick compiler | on two cores the start took 86 s, and a bid took 2 to 29 s |
| the trial, and 4 validators on fewer than 8 cores | on two cores all nine had receipts, and the whole demo took 37 s |

**Fix.** The last. The demo says so, and `--validators 21` still starts them all.

**Cost.** The trial's time, a cancelled auction on the board of `demo --keep`, and a smaller cluster on a small machine.

**Test.** `web/test/demo.test.ts` tells the JVM that it has two cores. It does not starve them.
