# The TypeScript client stopped waiting for a result when validators restarted

**Found by** an independent model tester of the clients.

**How it showed.** Four validators were killed half a second apart, and started again. `result` threw in four of eight clients.

**Cause.** The transport reports a closed connection as `Invalid`, and the client takes a quorum of those for a lasting error.

**Fix.** None yet.

**Test.** `web/test/open-bugs.test.ts`, which is expected to fail.
