# A row that the preview called unchanged brought a withdrawn bid back

**Found by** an independent model tester of the trader's clients.

**How it showed.** The preview of a file said "Changes 1". Another copy of the folder then withdrew a bid whose row changed nothing. Confirming made that bid stand again.

**Cause.** Unchanged rows are [sent on purpose](unchanged-instruction-overridden.md), which the preview did not say. Confirming did not compare first, and counted only the folder's own changes as news.

**Fix.** The preview says that those rows are sent and will stand. `Bids.replaceAsPlanned` dates the instruction, compares, and sends nothing if any copy has made a change that the plan did not show.
The page then previews the file again. An affirmation of what was shown is no such change, nor is an earlier try of the same plan.

**The same mistake elsewhere.** A file of withdrawals had no check at all, so a row that was shown as given before could take out a bid that had come back. `withdrawAsPlanned` shares the check.
An unchanged row whose bid this folder had changed was left out without a word, though it had been agreed. It now stops the plan too. The command line has no preview, and asks for no confirmation.

**Cost.** Confirming a file takes one more comparison. If validators are silent or slow it waits [a second](desk-confirmed-file-unstored-in-outage.md).
The plan is then sent as shown, and overrides an earlier change that the desk could not hear of. A program that keeps changing a bid can keep a plan of prices with that bid from being confirmed, but [not one of withdrawals](desk-withdraw-file-never-gets-in.md).

**Test.** In `meant.test.ts`, "an unchanged row does not bring back a bid" and the case after it, and `HeldChangeTest.aPlanOutlastsItsOwnFirstTryAndTheStandbysAffirmation`.
Three tests had demanded that an outdated plan be sent. Each now demands that it is refused, and that a new plan ends as the file says: "a re-price makes only the changes that its preview showed",
`HeldChangeTest.ifThatChangeArrivesDuringThePreviewItTakesANewPlan` and `ReturningCopyTest.aPreviewThatCouldNotBeComparedLeavesNoRowOutAsUnchanged`.
