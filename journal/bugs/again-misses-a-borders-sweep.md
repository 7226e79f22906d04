# `bid again` placed a bid that an unconfirmed book would have ended

**Found by** an independent model tester of the traders' fixes, with the oracle, before the release.

**How it showed.** A border's book had no commit at a postponement, and an earlier bid on its lot had arrived after its read. `bid again` copied that bid and exited with 0.

**Cause.** It looked only at the lines of the book's rows, though a border's book now sweeps its lots.

**Fix.** A sweeping row counts for every line of its lot. It costs nothing.

**Test.** `BesideAChangeTest`.
