# `genesis` on restored hosts lost acknowledged bids

**Found by** a model's review of the administrator's slips, and then shown on real processes by an independent model tester of the operator's tools.

**How it showed.** Two of four hosts of a second shard were restored from key backups and given a `genesis` while their peers were down. With a third validator that had missed the
bidding, they settled the auction without 42 acknowledged bids, which the fourth disk still held.

**Cause.** `genesis` marked a disk as having lost nothing unless a peer was heard voting. Silence passed for a shard that had not begun.

**Fix.** The command cannot tell: at a true first start every peer is silent too, and no key folder proves anything, since it may be a copy. So it only records the claim.
The disk counts as a lost one until all other processes of the shard have answered and none knows of any boot. One disk that has ever run blocks that. Only the run of a
ceremony that has just made the key still marks a disk outright.

**Considered and dropped.** Refusing on silence would refuse every true first start. Withdrawing the mark when a peer shows an earlier boot fails if the restored hosts make a
quorum among themselves.

**Cost.** A further shard's first start needs all of its processes, as the ceremony does, and not a quorum.

**Test.** `RecoveryTest` (the three cases of a disk that is said to be new), and `AdministratorTest.genesisDoesNotPassALostDiskOffAsNewWhileItsPeersAreSilent`.
