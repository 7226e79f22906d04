# `bid send` exited with 0 for a row that did not stand

Found by an independent model tester of the trader's commands, and by a model reviewer.

**How it showed.** Three files bid 100, 1,900 and 100 on one line. The last was passed over as a repeat, exited with 0, and 1,900 was charged.

**Cause.** A row that was passed over counted as in order, on purpose, though the manual gives 0 only when every row stands.

**Fix.** That exception has gone, so it exits with 1.

**Cost.** A script that sends the morning's file again, after changes by hand, now gets 1.

**Tests.** Seven steps in six histories had pinned the 0, and now expect 1. One is in `repeats.txt`: "a change that is given twice acts once".
