# New disks lose the winners of archived divisible lots

**Found by** an independent model tester of the upgrade and the exchange's orders.

**How it showed.** Four validators archived such an auction, and their disks were replaced one at a time. After the third `account winnings` failed, and after the fourth `exchange settlement` did.

**Cause.** A refill gives up an archived auction whole, though its peers still hold the rows. Only `archive`, with that process's own file, brings them back.

**Fix.** `ResultCopier` asks every peer for such rows before it does without them. If none has them, that delays readiness by a second for each peer and auction.

**Test.** `WinnersOnNewDisksTest` shows it.
