# A killed `key encrypt` blocked its repeat

Found by an independent model tester of the operators' tools.

A kill before the rename left a temporary file under the new passphrase. Each repeat took that for one of the folder's keys and could not open it, until someone deleted it.

`KeyCommand` removed abandoned files only after it had opened all. `Vault.holdsKeys` now passes over a draft, at no cost. The test is `KilledEncryptionTest`.
