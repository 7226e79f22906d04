# A backup's passphrase includes its file's byte order mark

**Found by** an independent model tester of the operator's tools.

`backup --passphrase-file` exited with 0 for a file in marked UTF-8. With the same words from a plain file, `restore` said that the passphrase was wrong or the backup damaged.
A file in UTF-16 or Windows-1252 gives only "Input length = 1".

## The cause

`Backups.Passphrase` reads the file with `Files.readString`, which keeps the mark.

## The fix

The file is decoded as a CSV file is. A backup that was made with the mark still opens, with or without it, since `restore` tries both.
That makes a wrong passphrase take twice as long.

## The test

`PassphraseFileTest`.
