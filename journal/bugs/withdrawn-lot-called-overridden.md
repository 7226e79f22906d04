# A book's row on a withdrawn lot was blamed on a later instruction

**Found by** an independent model tester of leads.

**How it showed.** The exchange withdrew a lot during `bid set`. The answer spoke of a later instruction, and named no lot.

**Cause.** `Verdicts` looked for a void row only on a line with no word, and the book's own sweep was there.

**Fix.** A row on a withdrawn lot goes by its void line. It cost nothing.

**Test.** `DirectInstructionsTest.aBooksRowOnALotThatIsWithdrawnMeanwhileIsToldSo`.
