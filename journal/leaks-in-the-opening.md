# Leaks in the opening

None of these shows an amount before the close. One model weighed them on paper. A second reader, also a model, checked each argument, and built and reverted the attempts below.

## No design can close these

**Liars read first, and keep their releases back** (`LiarsTest`). The opening must work with only 14 up, and those 14 must know the amounts before they sign the result. So six liars can behave until they know them, and then fall silent.
With 8 honest validators up, no result then comes. The liars can also tell an observer one amount and no other, which is why "all together" allows no liars for observers. The cut is fixed by then.

The second reader agrees, and tried one way round on paper. After the unlock the blinds could be shared again so that any 7 open them. The 8 would then read whatever the liars can, but could publish it no sooner.

## These have a fix, which does more harm

| leak | attempt | what it mended | why it was reverted |
| --- | --- | --- | --- |
| the bids on a withdrawn lot are opened | links stay within a lot, and such a lot's chains get no shares | single bids and chains, in `BarredBidsTest` | a book's rows still open through its commit. The standard day has 845,252 pairs of account and lot, so at least that many heads in place of 88,968. A liar would still have the shares from before the order |
| a liar reads barred bids | no member shares before the cut, after which no bar can come | its case in `BarredBidsTest` | a lane stops for good once 20 s of share work waits. Slow simulated machines then stalled on a steady day of 12,000 bids, which they take otherwise. One account's bids without links could end everyone's bidding |
| a bid that validators turned away is opened, or counts | a validator never votes for a slot that it has refused | its case in `InsidersTest` | a bid that two of four had refused stopped the honest lane that took it, and a rival's next bid there got `busy`. Any trader could do that to each lane |

**Withdrawn lots.** A whole fix would give each lot a public key, mask each body with that too, and never release a withdrawn lot's secret. Links and books could stay. But every bid would then cost a multiplication after the close,
listings and entries would change, and whoever makes those keys could still read the lot. It was not built. The exchange can postpone instead, which opens nothing.

**Barred bids.** Sharing ahead only in lanes that are over their budget is no fix, since a liar can fill its own lane with copies of the victim's bids. New blinds after each bar would put the whole day's share work after the close, without a bound.
The leak shows only what would have been opened had there been no bar.

**Bids that were turned away.** The first argument was that no design can help, because a liar that sees a bid first can have it certified and deny that. This holds for a bid that honest voters would take.
It does not hold for one that all of them refuse. Votes for single entries, each with a check of the funds, would keep that one out, and would give up what batches save. So it stays a known issue.
Clients call such a bid `unconfirmed`, and a withdrawal keeps it from counting.

Of the refusals that are final, voters themselves keep out a late bid, an unknown lot and an old layout, and a bad signature or a barred key gets no share. That leaves a withdrawn lot, and a bid that its program signed for the wrong shard.

**A wrong blind of 1.2.0** has [its own entry](bugs/wrong-blind-of-version-1.md). Such an auction could get new, proved blinds, so a fix exists. None was tried, since no auction that is listed today is affected.

## The other limits of any design

The second reader checked each row of [that table](../docs/promises.md#what-no-design-can-do).

| limit | verdict |
| --- | --- |
| seven liars | holds, since two quorums may share only them. Its test shows less: it would pass if every validator computed all amounts, though the seven could still certify two cuts |
| 14 emptied disks | holds. The rest cannot tell a lost receipt from none, so they must wait or risk a false result |
| a liar orders equal bids | holds. Its test shows one way to do so, by an earlier stamp, which a design could close. Delay would remain |
| an order without a quorum | holds |
| a cancelled auction and 13 liars | holds. One honest validator and 13 liars look like a quorum, which must open |
| a backdated suspension | seemed to hold, until another reader [saw a fix](bugs/backdated-suspension.md). It is a known issue again |
| a repeat on another machine | holds, as long as a first suspension after a close is to succeed |
| two machines that overspend | holds only so far that one of the two bids must fail. The earlier cut could fix the later auction's deposits and spare them, and its own bid would then be unfunded. It is [a known issue again](bugs/credit-limit-takes-later-deposit.md) |
