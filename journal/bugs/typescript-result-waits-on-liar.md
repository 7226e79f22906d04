# One liar kept the TypeScript client waiting for the result of an unknown auction

**Found by** an independent model tester of the trader's tools, by reading.

**How it showed.** With scripted validators: all but one said that there was no such auction, that one said "not yet", and `result` asked again for good.

**Cause.** A round counted as failed only if every validator had failed.

**Fix.** It fails once a quorum has, and none has an answer.

**Cost.** None.

**Test.** "one liar's 'not yet' does not keep it waiting" in `web/test/vectors.test.ts`.
