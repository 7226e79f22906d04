# A failed `archive` did not say what it had moved

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** Beside a running process on a disk of 240 MB, `archive` moved an auction and exited with 1, saying only that the disk could fill up. A repeat did not name the file either.

**Cause.** The command printed its moves only after its last step, the rewriting of the store, which needs room. Any other failure half way hid them too, also in `unarchive`.

**Fix.** The error names every move that stands, and says that only the room has yet to be freed. The exit code stays, since the command has not done its job.

**Test.** `ArchivesTest.aCommandThatFailsHalfWayNamesWhatItHasMoved`.
