# A kill left a secret's draft in the key folder

**Found by** a model's review of the ceremony.

**How it showed.** By reading: a kill between the write and the rename leaves `.gavel….tmp`, with an identity, a share or a ceremony's secrets.

**Cause.** Nothing ever deleted a draft but its own writer.

**Fix.** A draft is named for its process and that process's start. `init`, `ceremony`, `restore` and the making of a signing key delete the drafts of processes that have ended.
So does `backup`, which an independent model tester showed that the first fix had missed.

**Cost.** None. Secrets are still [not wiped from the heap](secrets-in-the-heap.md).

**Test.** `AdministratorTest.theRepeatOfAKilledCommandRemovesItsSecretDrafts`.
