# `--out` could write a table over a secret key

**Found by** an independent model tester of the operator's tools.

**How it showed.** `exchange accounts --out exchange.key` replaced the exchange's key with CSV, and exited with 0.

**Cause.** A secret file was guarded against a second secret, and against nothing else. A receipt or a roster could replace one too.

**Fix.** `FileFormat.checkReplaceable` refuses to put a table, or a file of one kind, in the place of one of Gavel's files of another kind.

**Test.** `ArgumentsTest.neitherATableNorAnotherKindOfFileReplacesAKey`.
