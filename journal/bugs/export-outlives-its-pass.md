# An export of more than an hour outlived its pass

**Found by** reading `Exporter`.

**How it showed.** A confidential export would fail, even with `--key`. A public one succeeded without its closing balances.

**Cause.** One pass was signed at the start. Any failure to read the last checkpoint was taken to mean that there was none.

**Fix.** `Archive` takes a `Credential`, so a key signs a pass for each question. A pass from a file still lasts an hour, and its refusal now ends the export.

**Test.** `AuditTest.aPassThatRunsOutEndsTheExportInsteadOfLeavingOutTheBalances`.
