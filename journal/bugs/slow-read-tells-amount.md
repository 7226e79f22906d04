# With a slow read, the entries showed whether an amount was above a stale bound

**Found by** an independent model tester of secrecy.

**How it showed.** A folder knew funds of 1,000, and the exchange had credited more. With slow validators, a change to 999 went at once as a conditional entry. One to 1,001 went after the read, as a dated one. Both exited with 0.

**Cause.** A plan that the folder refused was made again after the read, whatever had stopped it.

**Fix.** If only amounts stopped it, the command still waits for the read, so that the folder learns the new bound, but sends nothing and exits with 3.

**Cost.** After a credit or a raised deposit that the folder has not read, such a command on a slow line must be given twice. Validators who know of that repeat can infer as much, as after any refusal.

**Test.** `StaleBoundTest`.
