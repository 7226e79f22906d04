# One liar held the TypeScript client's `rows` for 150 s

**Found by** an independent model tester of the clients.

**How it showed.** A validator answered each page of a lot slowly, and with no rows. One reader of four waited for it through them all.

**Cause.** A round asked each validator once and then waited for every answer, so those that had said "not yet" were not asked again.

**Fix.** Once all have been asked and one has said "not yet", the round ends after one more poll's time.

**Test.** "a validator that never finishes does not keep the others from being asked again" in `web/test/vectors.test.ts`.
