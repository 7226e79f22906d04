# A test of the desk's page read the wrong one of two alerts

Found by a model developer, in a run of the web tests on a busy machine.

**How it showed.** "Asking too late for the amount that stands" expected "has closed", and once read "1 change did not take effect".

**Cause.** If validators are slow at the close, the desk stores the change, and they then refuse it. The page says so twice, both truly: in the answer, and beside the table.
The test read the first alert to appear, and the table's can come first. Delaying the answer alone did not show it. Pausing two of four validators over the close as well did.

**Fix.** The test waits for the answer's alert, and then makes the same check. It passes under that pause and delay.
