# `validator restore` misjudged a folder's passphrase

Found by an independent model tester of the fix that brings no keys back plain.

- Only the identity decided whether a folder was plain. An encrypted share beside a plain identity came back plain, with "The keys are plain, as they were".
- A restore opened a folder with the backup's passphrase, and added a share under the process's own, wrong one. It exited with 0, and then neither passphrase opened the whole folder.

A folder now counts as encrypted if any key is. The backup's passphrase serves only a process that has none, and every key in the folder must open before one is added.

The cost: a damaged share must be removed before a restore adds another. The tests are in `EncryptedKeysTest`.
