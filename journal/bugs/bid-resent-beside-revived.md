# A stored bid was resent beside one that another copy had brought back

**Found by** an independent model tester of the command line.

**How it showed.** The main folder withdrew a bid and placed 1,900, which reached no validator. A standby replaced the old bid with 700. The main desk then sent 1,900, which won.

**Cause.** Only another copy's first bid held back a bid with no receipt. Replacements had been left out, so that re-pricing a bid would not stop a further one beside it.

**Fix.** A replacement counts too, unless the folder knew its bid as standing when it sealed its own.

**Test.** `ReturningCopyTest.norBesideABidThatTheStandbyHasBroughtBack`.
