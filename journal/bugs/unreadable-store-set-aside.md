# An I/O error or a missing permission set a whole store aside

**Found by** an independent model tester of the operator's tools.

**How it showed.** With EIO on one look at `CURRENT`, or mode 600 on the folder, a start renamed a sound store as damaged, and the manual said to delete it.

**Cause.** `Files.exists` says no when it cannot tell.

**Fix.** `Presence` takes only "no such file" for absence, and the build forbids the JDK's methods outside the rehearsal. The same mistake could allow a second genesis, forget a ceremony, start an
empty audit chain and hide a trader's files. The owner is checked before the blob files, so another's store is not moved for a lost one.

**A slip.** The first fix exited with 2 for the missing permission, where the manual promises 1. It also guessed that RocksDB reports a failed look at a table
as corruption. With EIO injected it does not, so that change was taken out.

**Cost.** None.

**Test.** `StoreTest.aFileThatCannotBeLookedAtIsNotTakenForGone` and `anotherOwnersStoreIsNotSetAsideForALostBlobFile`.
