# A withdrawn bid that a book had moved stays `unconfirmed` (open)

**Found by** an independent model tester of the trader's clients.

**How it shows.** One machine's desk sets a book with `p` on line 1. Another machine sets a book with `p` on line 3, and changes its price. The first desk, with its line down, withdraws `p`.
Once the line is back the bid ends and nothing is charged, but that folder lists the last price as `unconfirmed` and says to give it again. If `p` stays on line 1, all is well.

**Cause.** Not traced. The tester suspects that `LineView.isUntimed` holds for line 3.

Two transcripts for the oracle did not show it, so it has no test yet. It still shows on real processes at bc6dad25.
