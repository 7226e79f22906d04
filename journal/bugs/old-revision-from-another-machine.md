# A second machine took an outdated revision of a bid document

**Found by** the known issues of 6.0.0.

**How it showed.** One machine set revision 2. Another set revision 1, and its 400 MW replaced the 10.

**Cause.** Only the folder remembered revisions.

**Fix.** A book's commit hid only zeros. It now hides a keyed hash of the document's name, and its revision. Every read shows all commits, even of skipped books, so a document is checked against them after its read.

**Cost.** A document's book is no longer sent without a read, and decrypts each of the account's commits. After the opening, validators and auditors can see the revision's number.
A document that goes by `bid send` has no commit, so other machines still do not learn its revision.

**Test.** `OfferedTermsTest`.
