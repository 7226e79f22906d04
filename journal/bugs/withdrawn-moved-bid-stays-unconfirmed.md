# A withdrawn bid that a book had moved stayed `unconfirmed`

**Found by** an independent model tester of the trader's clients.

**How it showed.** One machine's desk set a book with `p` on line 1. Another machine set a book with `p` on line 3, and changed its price. The first desk, with its line down, withdrew `p`.
Once the line was back the bid ended, but that folder listed the last price as `unconfirmed` for good.

**Cause.** A running program sends the undated withdrawal before its read, and that already ends the bid by its mark. The dated one then finds nothing left to end, so the bid's line showed only the undated one.
Two earlier transcripts missed it because a new process reads first, and never sends that entry.

**Fix.** `LineView` takes an end from another line as dated once any of its seals is dated and has a receipt. It costs nothing.

**Test.** `FalseAnswersTest.aMovedBidIsListedAsWithdrawnOnceItsWithdrawalHasItsDate`. The tester's script passes on real processes.
