# A slot from an earlier book withdrew another step

**Found by** an independent model tester of the clients.

**How it showed.** A book without references re-priced a curve and added a step at its top. `bid withdraw`, with the slot of the old 70 MW step, took out the new 5 MW step and exited with 0.

**Cause.** A book gives changed rows the lowest free lines, and two words on one line count as one bid if neither has a reference.

**Fix.** None yet.

**Test.** `UnmeantBidsTest.aSlotNeverNamesTheStepThatALaterBookPutOnItsLine`, which is expected to fail.
