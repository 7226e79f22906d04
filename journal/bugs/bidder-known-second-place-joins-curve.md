# A typed correction joined its bid as a second step

A known issue, which an independent model tester of the desk met again.

**How it showed.** With 50 MW at 25 standing, 50 MW at 15 was typed. Nothing asked, and 100 MW were charged.

**Cause.** A rule let a row from no file join a curve unasked.

**Fix.** The rule is gone, so a divisible lot asks as a whole one does.

**Cost.** A curve that is built one command at a time needs `--further`.

**Tests.** `WrongBidTest.aSecondBidDoesNotJoinACurveUnasked`. `MegawattBidsTest` and `desk-megawatts.test.ts` had relied on the rule, and now demand the question.
