# What admission cannot mend

Each of these keeps its marked test. The arguments are model-written, and [a second model](#a-second-reading) has read them.

## Room

**Lone withdrawals in a full shard.** One that comes alone brings two batches, and so takes the heap of 7 entries. To keep that for every bid would cut a shard to about a fifth.
So the room for withdrawals is either kept for each account, as now, or pooled. Pooling was built, and the marked case passed. But 200 traders who then withdrew one by one left 1,549,886 of the others' bids
standing, so it was reverted (`RoomTest.thoseWhoWithdrawOneByOneLeaveTheOthersOfAFullShardTheirRoom`). As it is, only the sender suffers, and it can still set an empty book.
To ration batches by the time that is left would make a withdrawal wait 40 s on the day before the close. A fix would need batches' headers to leave the heap, which was not tried.

**A hundred rich accounts.** They can copy all that a validator sees of the busiest trader, so a right rule must take 75,000 bids from each of 101 accounts. With the rest of the day that is 9.5 million, and a shard holds 9.
The tester's small shard is further off: 101 times 3,750 is twice its limit. There the trader now gets 1,537 bids in, where it first got 156. Only an allowance tells it from the others.

**Changes after a hundred greedy accounts.** A lower price is a whole new entry. If accounts hold over half a shard's bids, they cannot all lower them, and nothing says which are honest.
Keeping a change for every bid at any 14 validators would leave 3.6 million bids, or 3 million with 7 down. A standard day whose early bids come alone takes 3.6.
The marked case gets 29,295 of its 30,000. Other shares might pass it and would fail at a larger number, so I left them.

**Being sent on, with six lanes full.** No bid is lost. [The reasons](room.md#what-is-not-solved) still hold, and nothing new was tried.

## Order and time

**A bid that is held up on its way** (`OverloadTest`). A validator can learn when it was sent only from the sender. If the queue went by that, any flood would claim to be oldest, and shut out those who tell the truth. That claim [is now rationed](slow-rounds.md#a-bids-place).

**A trader that has just connected** (`StrangersTurnsTest`). Until its first bytes are decrypted, nothing tells it from the strangers at its address, and that is the work for which they take turns.

**Reads beside bids** (`StrangersTurnsTest`) is open, and may have a fix. By reading, the event loop only decrypts a read and hands it on, so putting off that step would pass the test and save next to nothing.
With half of the accounts reading, four cold validators on four shared cores missed no bid that was sent over 400 ms before the close. The last safe moment went from 120 to 260 ms. That is one run each, of 30,000 bids.

**One fast clock among 14** (`LastMomentsTest`). To vote on, it would have to prefer its peers' clocks to its own, and promise 5 rests on each voter's own. A wrong clock is a fault, and 13 sound validators are no quorum.

[The last moments](bugs/last-moments.md), [receipts without a quorum](bugs/receipts-without-a-quorum.md), [unrecorded stamps](bugs/unrecorded-stamps-keep-a-start-unready.md), [the warm-up](bugs/warm-up-shares-the-cores.md)
and [ties](bugs/ties-are-not-exact.md) have earlier attempts and arguments. I read those again, and found no way past them. The one on stamps rules out only a larger bound, and itself names a design that would do.

## A second reading

On paper only. The arguments on a hundred rich accounts, on changes after greedy ones and on a fast clock hold, the first two for a given heap. So does that on a bid that no validator has read.
The one on a new connection holds only for a trader's first. A later one could show a token in the clear, in its first packet, which would cost a hash to check. The others name a fix or claim none. All stay known issues.
