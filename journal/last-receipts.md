# The last receipts

## The problem

On one-core machines most runs had up to 19 good bids, due at least 250 ms before the close, whose receipts came only with the
result. Two overloaded days had 211 and 7,459, and the second's rush wait was 40 s. The cut should have given those receipts
([rounds](rounds.md)). The runs kept counts and not rows, so the causes below come from reading the code. Each has a test that fails without
its fix, but how the 7,459 divide among them is not known.

## Causes (631f852)

| cause | when it bites | now |
| --- | --- | --- |
| The lanes were ended twice, at the seal and at the cut, and each time began a new ballot. So an owner dropped the votes of every peer that saw the cut before it did | It is behind 8 peers by more than a message's way, or behind one with only 14 up. The only cause here that needs neither a fault nor a late cut, so probably the calm days' | votes are kept from whenever they come |
| The owner let its clients go 1 s after the seal | The tenfold day's close entry came after 1.5 s | it holds them until the cut, for 8 s at most, and then refuses what the cut leaves out |
| A client that had been let go took "closed" from two others and stopped. They say it of any slot that they have not yet filed | after the above, or a lost connection | it asks those two for the receipt, once, and they answer when they know |
| Only the owner got the votes | it has died | they go to the whole shard, and are verified only if a receipt is wanted |
| A process that lacked a last batch at the cut never voted for it | some of the batch's voters have died | it votes once it has fetched it |
| Filing the cut's last batches, and building a receipt, queued behind the opening | on the tenfold day a process had its batches after 2.2 s at the median and 11 s at worst | both are urgent from the cut on |
| Entries that the close caught unchecked were still checked, a burst's behind the opening. A request is answered whole | a burst that straddles the close | they are refused unchecked |

The test for the first cause existed, but gave the owner its votes and never the cut. The simulator had no check that could notice,
since the result is a true receipt too.

A further fault turned up in the client. While its first request was unanswered, "closed" did not stop it, so it carried the bid round all
validators again and again until 3 s after the close. Holding clients for longer would have made that common.

### Options

- **The client polls.** It cannot tell "not yet" from "not in the cut", so each bid in doubt would poll to the end, during the opening.
- **Every late request waits for the cut.** That needs no new parameter, but a bid that is plainly late would wait seconds for its refusal.
- **The owner spreads the certificate.** It is fewer messages, and nothing for a dead owner.

None of these was built. The price of the choice is 441 small messages to each process in a shard of 21, where there were 21. It was not measured.

### On real processes

Seven validators with a quorum of five and no warm-up, 30,000 bids in 15 s, and the commits before and after run alternately. They shared 8 cores
with other work, at a load average of 20 to 170, so only the counts mean anything. Each is one run's receipts that came only with the result, of all rows.

| fault | before | after |
| --- | --- | --- |
| none | 0, 0, 0 | 0, 0, 0 |
| 2 killed 100 ms before the close | 0, 22, 0 | 0, 0, 0 |
| 3 paused from the close until 1.5 s after | 0, 0 | 0, 0 |
| the same from 100 ms before it | 42, 1 | 0, 0 |
| 2 killed 20 ms before the close, and 1 paused from the close until 1.5 s after | 36, 0 | 0, 0 |
| the same, all 100 ms before it | 563, 7,751 | 0, 0 |

Where the pause delayed the cut, the last receipt came 46 to 113 ms after the quorum's return. The run with 7,751 had collapsed seconds before
the close, so it says little. The calm days' cause did not show on loopback. The fix has not been seen on one-core machines here.

A wrong guess: that the cause was one, the receipt finder's place behind the opening's backlog. That is real, but the client never asked it.

## The missed bids

Fourteen calm one-core runs within capacity missed 638 bids, and 58 more had late receipts. The records count the two together, and 685 of them were due more than 250 ms before the close:

| due before the close | 250 to 300 ms | 300 to 350 | 350 to 400 | earlier |
| --- | --- | --- | --- | --- |
| bids | 398 | 197 | 87 | 3 |

They come in lumps: often half or all of one load host's bids in some 10 ms, with none missed on either side. That is the size of a request or two, and
suggests one validator or load host that stalled for 100 to 200 ms. In one run 350 were on a single load host, which lost nearly all
from 380 ms on while the others lost none. No stall was traced.

**No hedge was added.** The usual wait there is 180 ms, and misses become common among bids sent in the last 150 to 200. So a copy must leave
about 180 ms before the close, when only a request sent before 360 ms is even later than usual. Today's hedge leaves at about 340 ms of age. The earliest one that
tells slow from usual could have saved about one in eight, and saving the rest means copying every request of the busiest 200 ms. We had expected to find a timer that was too slow.

One small wait did go (1a889ee). A certificate that is completed after its owner's report reaches the cut only on the next proposal, which waited for the
beat. It now leaves at once. That should gain up to about 15 ms on one core, and was not measured.

The tenfold day differs: of its 10,000 missed or late, 893 were due more than 450 ms before the close. Its shards had over twice their share.

What is left is the way from the door to 14 votes: up to 30 ms for a check and 60 for the beat. Dropping the beat in the last 120 ms might
gain 15 to 30 ms, and would cost each voter more signatures and syncs when it is fullest. It was not tried.

## All refusing at once (cfeff8f)

[`Lag`](the-peak.md#slow-validators) judged a second's batches, and kept its verdict for the next second. In a test of 21, three groups of 7 stall in
turn, so that every batch has its quorum, and one group's seconds begin 500 ms before the others'. The table has the most that refused bids at one moment.

| each stall | 300 ms | 500 | 600 | 900 | 1,500 |
| --- | --- | --- | --- | --- | --- |
| the last second alone | 7 | **21** | 14 | 14 | 14 |
| and each lane's latest 8 batches | 7 | 14 | 7 | 7 | 7 |

So it was real: all 21 refused while 14 were keeping up. The latest batches are the same ones for all who keep up, and at most 7 are late for each, so at most 14
can be behind in any one lane. All 21 could still be behind only if every batch had exactly 7 late, spread exactly evenly. The latest batches alone would
not do, since one pause of four rounds would send a validator's clients away.

The new rule refuses only when the old one did. A validator that is slow all the time, but late for only about half its batches, will now take some bids. The day with three
slow validators was not run again.

## A reader that got no result (d8a0862)

[One overloaded run](overload.md#past-capacity) had a reader that never got the result from a validator that had it. The server has no lost wake-up: it registers the reader and
then looks again, and it ends every poll after 4 s anyway. The client had an unbounded wait. It renewed a poll of one validator only when the last had ended, and an unanswered
one ended only with its connection: after 15 to 30 s, or never while other requests on it were answered. It is now renewed after 4.6 s.
Nothing that we found loses a poll in the first place, so this may not be what happened in that run.

## Receipts with the reports

With ticks, every batch of the last three ticks waited for its receipts until the cut was in the log. That was 330 ms after the close on four
cores, 970 ms on four shards of one core, and grew with any trouble that the log's leader had.

An ack promises only that the process's report will hold the batch. So a process can ack all that is in its report, as it makes it. The
stamp is the last instant before the close, which every report allows and no later bid can follow, since a quorum has sealed. For that to
cover the last batches, the report first waits half of a usual wait for the votes that were on their way.

| in [the simulator](shard-tree.md), bids answered after the close | median wait, ms | longest | close entry | result |
| --- | --- | --- | --- | --- |
| 1 shard, before | 71 | 131 | 70 | 288 |
| 1 shard, at ad72f1f | 85 | 110 | 99 | 312 |
| 4 shards, before | 108 | 188 | 115 | 443 |
| 4 shards, at ad72f1f | 77 | 115 | 129 | 469 |
| 40 shards, before | 166 | 199 | 108 | 442 |

The price is that wait, about 25 ms of the results, and 80 ms on one core. The simulator's log is never slow, so it shows the least of the gain.

- Only a boot that was open before the close does this. A later one may hold more than its earlier report, which still counts for a cut.
- A message that says "those were my last votes" would end the wait sooner and allow for skewed clocks. It is 20 more packets for each
  process in its fullest moment, and was not built.
- The acks after the cut stay, for a batch that too few saw certified in time.
