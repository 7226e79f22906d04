# `--out` replaced a link, a pipe or the workbook that was read

**Found by** an independent model tester of files.

**How it showed.** The command said that it wrote the table, and the shared file behind the link kept yesterday's figures. An `.xlsm` workbook became CSV.

**Cause.** Every durable write renamed its draft over the name that it was given. Only `.xls` and `.xlsx` were guarded.

**Fix.** `DurableFiles` follows links and refuses what is no ordinary file, for every file that Gavel writes. `--out` checks this, and every workbook's ending, before the command acts.

**Test.** `ArgumentsTest`.
