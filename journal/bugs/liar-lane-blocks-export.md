# One liar could keep an auction from being exported

**Found by** an independent model tester of the core.

**How it showed.** With a lane whose boot had ten digits in the cut, `audit export` exited with 1 for good.

**Cause.** An owner chooses its boot, and `LaneId.parse` took nine digits.

**Fix.** It takes every `int`.

**Cost.** None.

**Test.** `LaneIdTest`.
