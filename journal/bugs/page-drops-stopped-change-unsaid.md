# The page dropped a stopped change without a word

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** On a slow line, a change outside the range was stopped, and the trader began another before its preview came. Nothing was ever said of the first, and the old amount was paid.

**Cause.** The preview was the only report, and any later instruction discards a preview that is on its way.

**Fix.** If the preview is discarded, the desk's refusal is shown among the answers.

**Test.** `web/test/meant.test.ts`, "a change that was stopped is reported even if the next one comes before its preview".
