# A backup's passphrase includes its file's byte order mark

**Found by** an independent model tester of the operator's tools. It is not fixed.

`backup --passphrase-file` exited with 0 for a file in marked UTF-8. With the same words from a plain file, `restore` said that the passphrase was wrong or the backup damaged.
A file in UTF-16 or Windows-1252 gives only "Input length = 1".

## The cause

`Backups.Passphrase` reads the file with `Files.readString`, which keeps the mark.

## The test

`PassphraseFileTest`, which is expected to fail.
