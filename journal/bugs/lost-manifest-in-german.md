# On a German host, a validator that had lost its MANIFEST never started again

Found by an independent model tester of disk faults.

**How it showed.** Every start failed, where an English host sets the store aside and refills.

**Cause.** A lost file was recognised by the system's English words in RocksDB's error. The same match took any error for damage if the path had those words.

**Fix.** After an error, the store looks whether the file that `CURRENT` names is there. It does not look while another process has the lock, since that one may be replacing the file.
Lost tables and blobs were already found by their names. No other code matches the system's words. It cost nothing.

**Tests.** `StoreTest.theWordsOfAnErrorDoNotDecideWhetherItIsDamage`, with the MANIFEST in `aStoreThatCannotBeOpenedIsSetAside`.
