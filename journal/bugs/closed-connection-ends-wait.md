# The TypeScript client stopped waiting for a result when validators restarted

**Found by** an independent model tester of the clients.

**How it showed.** Four validators were killed half a second apart, and started again. `result` threw in four of eight clients.

**Cause.** The transport reports a closed connection as `Invalid`, and the client takes a quorum of those for a lasting error.

**Fix.** A closed connection is a plain error, which the client takes for a passing one.

**Cost.** None.

**Test.** "a reader goes on waiting for the result…" in `web/test/client.test.ts`.
