# In an overload, slow lanes stayed open and most bids waited for many seconds

**Found by** the model that timed this release against 2.0.0, on a host that happened to take cores away.

**How it showed.** All three runs of 75,000 bids failed `progress`. They passed over about 420 to 4,470 bids, with median waits of 4 to 6 s. Release 2.0.0 waited 0.1 to 0.4 s and missed 0, 68 and 0.

**Cause.** It came with [the fix that keeps a slow lane open](old-bids-overtaken.md). A lane counted as stalled only if it had had no receipt at all for twice its usual wait. On full machines receipts keep coming, ever later,
and the usual wait grows with them. So a lane held 20 batches that were 5 to 10 s old, and their clients sent the same bids to other lanes.
[The bound of 1,024 entries](slow-lanes-fill-with-copies.md) did not help a small day, where that is many seconds' work.

**Wrong guesses.** That the copies came from validators that tired of waiting for another's lane: nearly all came from clients. That the clients' convoys, the earlier questions for split acks or the treatment of silent owners
were to blame: with each taken out the overload stayed, and with only the rule for stalls put back it went.

**Fix.** A lane is stalled once its oldest receipt has taken twice the usual wait, but that is never over 1 s.

Seven validators and a load of 30,000 bids in 30 s shared four cores, beside other work. Each figure is one run, and the runs were made two at a time.

    ./gavel workload day --scale 0.02 --seconds 30 --seed 7 --amend 5 --validators 7 --threshold 5
    taskset -c 0-3 ./gavel rehearse day --out record --own-connections

| a lane is stalled when | missed bids | median wait, s | `progress` |
| --- | --- | --- | --- |
| release 2.0.0 | 541 | 0.9 | held |
| before: no receipt at all for twice the usual wait | 6,258; 751 | 9.5; 6.5 | broken |
| 2.0.0's rule: the oldest has taken 600 ms | 138; 860 | 0.6; 1.1 | held |
| the oldest has taken twice the usual wait, up to 1.2 s | 767; 499; 1,544 | 1.7; 0.8; 1.0 | held |
| twice the lane's quickest receipt, up to 1.2 s | 174; 428 | 0.7; 1.1 | held |
| the fix: twice the usual wait, up to 1 s | 155; 512 | 0.7; 0.8 | held |

Release 2.0.0's rule shuts the lanes of a cluster whose network is slow, which was the first bug. The quickest receipt does not follow a network that turns slow. Letting checked entries wait 1 s in place of 2 s changed nothing that these runs could show.

**Cost.** A network so slow that every receipt takes over a second found each lane shut for part of the time, [which was a bug of its own](slow-links-shut-idle-lanes.md).

**Test.** `TimelyReceiptsTest.aLaneWhoseReceiptsComeEverLaterTurnsBidsAway`.
