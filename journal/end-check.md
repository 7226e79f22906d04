# One check at the end of a command

Nine false answers of the trader's commands were each fixed where they arose. One check should replace those fixes. It is
not built, and this design is untried:

- `LineView.fulfils(step)` holds if the line has a firm word, and every word down to it that has not failed has the step's
  ask, deposit and mark.
- `Verdicts` and `BookVerdicts` give `DONE` only by it.
- A lapsed condition stays `OVERRIDDEN`, and a receipt is still needed at or above the instruction's own word.

The tenth is the missing warning for an undated withdrawal. It may need only the lot's own sweeps in
`LineView.mayOverrideLaterWord`. A test in `TellingTest` was meant to show it, but passes: after a resend the withdrawal counts.
