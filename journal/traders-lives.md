# A model test of a trader's life

`TradersLifeTest` runs six seeded traders on four real validators. Each bids, changes and repeats on the command line, is killed, loses its
quorum, restores backups and changes keys, through three postponements and beside a second auction, with funds for one bid on each lot. It keeps
the amounts that may stand by what it was told. After each command those are checked against the validators' entries, and at the end against the result.
Faults are failed requests and a deleted last file, and the close comes by moving the validators' clocks, so nothing waits. It takes about 20 s.

## What it finds

Each fix was taken out of the final code by itself, and the test run with its default seed.

| taken out | found |
| --- | --- |
| the comparison behind a repeated bid | yes |
| the comparison behind "no such bid" | yes |
| counting a file's withdrawals by their own receipts | yes |
| `--further` for a lot where another copy has a bid | yes |
| matching a file against the cancelled listings | yes |
| comparing a cancelled listing in which the folder has no bid | yes |
| the need for a whole comparison besides a receipt | yes |
| sealing a change again in `resend` | no |
| resolving a name again after the comparison | no |
| giving up a backup's change that a later one overrode | no |
| holding a new bid back without a quorum | no |

`OldCopyTest` or `CarryOverTest` fails for each of the eleven.

## What did not work

The first version drew each step by itself, and found one of the nine that it was tried on. Few of its restores were followed by a command about
something that the backup lacked. Weighting the steps did no better, and two of the six traders lost their key and could do little more. Episodes around a backup mended that.
