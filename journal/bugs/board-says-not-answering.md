# The board said "not answering" beside "4 of 4 validators reachable"

Found by an independent model tester of the desk, in a browser.

**How it showed.** For up to 10 s after its validator came back.

**Cause.** The error of the last request for the result stayed until the next was answered, and that one waits 10 s for a result.

**Fix.** The request after a failure does not wait.

**Test.** `browser.test.ts`, "a board whose validator is back no longer says that it is not answering", which fails on 2.0.0.
