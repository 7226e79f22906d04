# A slewed clock lifted an earlier change over a later one

**Found by** an independent model tester of traders' machines.

**How it showed.** A server's clocks gained a twelfth, as under chrony. Its delayed 190 was dated 8 s late, and displaced a confirmed 50, in Java and in TypeScript.

**Cause.** Both clients carried an old reading forward by the stopwatch, which they took to be right to one part in 10,000. A time service slews it with the wall clock. `Bidding.revision` did the same.

**Fix.** Java sends an unread word with a date that has surely passed, and raises it only as far as the readings on both sides agree. TypeScript checks an old reading before an entry first leaves. `Bidding.revision` asks each time. See [the argument](../order-of-instructions.md).

**Cost.** Such a word stays unconfirmed until it is given again. In TypeScript, an entry that is sealed over 9 s after the last reading waits for one round of questions.

**Test.** `OrderTest.aClockThatGainedBeforeAStoredWordLiftsItOverNoLaterOne`, and `web/test/lines.test.ts`.

At first only the process that sealed an entry checked it. The entry now has the field `unchecked`, so any process on that machine does.
