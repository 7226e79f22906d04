# New disks lose the winners of archived divisible lots

**Found by** an independent model tester of the upgrade and the exchange's orders.

**How it showed.** Four validators archived such an auction, and their disks were replaced one at a time. After the third `account winnings` failed, and after the fourth `exchange settlement` did.

**Cause.** A refill gives up an archived auction whole, though its peers still hold the rows. Only `archive`, with that process's own file, brings them back.

**Fix.** `ResultCopier` asks every peer for such rows before it does without them. At first a peer without them stayed silent for its second. The same tester saw that a year of 4.0.0's archives would then keep a new disk unready for two hours, so such a peer now answers with no pages.
Nobody is asked while a living peer runs 4.0.0, or about an auction that the process has archived itself.

**A second fix.** At first it waited for the new rules. An independent model tester of outages saw that a cluster which has handed over never adopts them, so its new disks still lost the rows.

**Test.** `WinnersOnNewDisksTest`, and `RefillTest` for the wait.
