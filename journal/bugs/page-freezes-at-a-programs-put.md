# The desk's page freezes at the answer to a program's put

**Found by** an independent model tester of the desk.

**How it showed.** A program's `put` with a ticket waited through an outage, with a page open. Once it was saved, the page drew nothing more. It went on saying that there was no quorum and
that the bid had no receipt, and *Change* opened no dialog, until it was reloaded.

**Cause.** `adopt` in `instructions.ts` takes any answer with no `verdict` for an outcome. A put's rows have no `step`, so `Report` throws at every drawing.

**Fix.** Only an answer with `caveats` is an outcome. A put's is forgotten if it is confirmed, like a book's, and otherwise its reasons are shown.

**Test.** `desk-program.test.ts`.
