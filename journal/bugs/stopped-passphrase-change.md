# A change of passphrase that stopped part way locked the key folder

Found by an independent model tester of keys and handovers.

After Ctrl-C or a full disk, neither passphrase opened the folder, and the command could not be repeated. It replaced one file a second, and a repeat tried only the old passphrase.

`Vault.rewrite` encrypts all, `DurableFiles.replaceSecrets` writes all, and only then come the renames. A crash among those still leaves both passphrases in use, so a repeat takes either. Swapping the whole folder would have been atomic, but a folder may be a mount, and paths may be in several.

It costs room for a second copy, and the new passphrase is now asked for first. The test is in `EncryptedKeysTest`.
