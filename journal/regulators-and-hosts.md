# Regulators and hosts

A trial as a regulator could verify an export and not read it. Every key lay in a plain file, and `systemd-analyze security` rated the validator's unit 7.9, "exposed".

## Tables from an export

| question | options | chosen |
| --- | --- | --- |
| how much to verify | the whole audit, or the quorum's signatures | The signatures: the log is replayed, and each page of rows is proved under the result. A regulator needs the rows most when the audit fails, and then wants what was signed |
| the rows' columns | new ones, or those of `exchange rows` | The same code. `AuditTablesTest` compares the two tables byte for byte |
| an order of 40,000 accounts | one row with a summary, or one for each account | One for each, so that a spreadsheet can filter by account and sum by reference |

The report counted a repeated credit twice because it kept only whether an order was refused. It now keeps whether it was a repeat, for every kind of order.

Each figure is one run on a machine with a load average over 50, from the exports of [the calendar's days](daily-calendar.md#speed). The standard day's charges in `rows.csv` summed to the settlement's, 936,252,892.51.

| day | cores | `audit rows` | `audit orders` |
| --- | --- | --- | --- |
| standard | 4 | 1,488,801 rows, 409 MB: 15.5 s, 36 s of user time. As JSON 9.5 s | 82,006 rows: 3.0 s |
| ten times the accounts | 32 | 1,488,118 rows: 10.4 s | 802,005 rows: 6.4 s |

Ten times the bids was not run, since it needs several shards' machines. All shards' pages are in memory at once, and the text is written lot by lot.

## Encrypted keys

| question | options | chosen |
| --- | --- | --- |
| the cipher | libsodium's `crypto_pwhash`, or the backups' Argon2id from Bouncy Castle | The backups'. They use four lanes, which libsodium cannot, so it would have been a second scheme. The client library gains a dependency |
| the file | a new version of each kind, or one wrapper | One wrapper around the whole file. An earlier release then says that it is `gavel-encrypted` |
| the passphrase | a variable, or a file that a variable names | The file. It may be a pipe or a systemd credential, so no code knows of systemd |
| new keys | an option on each command, or one rule | One rule: a process that has a passphrase encrypts what it writes. An option that is forgotten would put a plain share beside an encrypted identity |

It costs 0.6 to 0.8 s for each file and process, whatever the size of the day: `audit pass` took 0.65 to 0.86 s with a plain key and 1.40 to 1.55 s with an encrypted one, in three alternate runs on four busy cores.
That is much for a command in the last seconds before a close, so keys stay plain until their owner encrypts them. The prompts were tried through a pseudo-terminal, and have no test.

## The unit

systemd 252 rates it 1.6, by `systemd-analyze security --offline=true`. What remains is mostly the network, and the writable code that the JVM needs.
No running systemd was at hand. So a validator with encrypted keys ran for 28 s under `strace -f -c`, through its start, the beginning of its warm-up and a listing. All of its 108 kinds of system call are in the unit's filter.
The unit's other limits, and the credential, have not run.
