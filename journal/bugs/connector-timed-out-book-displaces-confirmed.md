# A call that timed out at a stalled desk displaced a later one

**Found by** an independent model tester of the connectors, for books, and by a model's review of the design, for single changes.

**How it showed.** A book of 190 timed out at a stopped desk. A book of 50 was confirmed elsewhere. The desk went on, and 190 was charged.

**Cause.** The desk dated a call when it got to it, and carried it out though nobody waited for it any more.

**Fix.** After its read the desk checks that the caller is still there, and drops the call if not. The page and Python also send the time of the call, so that one which still waits overrides nothing that was said meanwhile. See [the argument](../order-of-instructions.md#the-desk).

**A wrong lead.** The tester's script passed before this fix. Python had begun to ask the desk for a proof first, and timed out there, with the book unsent. With the 4.0.0 package, or any other caller, the bug was still there.

**Cost.** A caller that hangs up at once has its instruction dropped. A page that has a ticket adds up to 200 ms.

**Test.** `python/tests/test_stalled_desk.py`.
