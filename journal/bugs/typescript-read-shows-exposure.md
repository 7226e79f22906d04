# In TypeScript, a second read showed that the amounts exceeded the funds

**Found by** an independent model tester of secrecy.

**How it showed.** Under a credit limit and past 4,096 entries, `client.lines(sealer, funds)` ended with a whole read only if the exposure was above the funds.

**Cause.** It reads earlier books for their ranks if a bid is unfunded, which under a limit follows from amounts.

**Fix.** Under a limit it always reads them, if it is given the funds.

**Cost.** That call then takes as long as all the day's books. Without the funds it still skips them.

**Test.** The last of `skipping.test.ts`.
