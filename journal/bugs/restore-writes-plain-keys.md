# `validator restore` brought encrypted keys back plain

Found by an independent model tester of the open leads.

A backup did not record that its folder was encrypted, and the command said nothing.

A backup now says whether its folder was plain. Unless it was, the keys are encrypted, under the process's own passphrase or else the backup's, and the command says so.

The cost: a backup from before 7.0.0 comes back encrypted even if its folder was plain. The test is in `EncryptedKeysTest`.
