# A trader that had used its room could not withdraw or lower a bid

**Found by** an independent model tester under load. The desk's stalled withdrawals in the traders' benchmark were an earlier sign.

**How it showed.** In a shard that was a tenth full, a trader sent more bids than its room. `bid withdraw` and `bid replace` then ended
with "try again" until the close, and it paid both old prices. At 200,000 entries a lower price was refused as `too_many_bids`.

**Cause.** There were three.

- `Allotment` put a change through `Room` like any bid, and nothing was kept back for it.
- Past the account's limit only a withdrawal was let through.
- Refused bids make their sender a suspect, with a trickle of checks. Its changes stood in the same line.

**Fix.** `ChangeRoom` has room for a replacement and a withdrawal of each bid that holds a deposit. Half of a lane's spare room is now for
changes only, so a shard that is full of bids still takes some. Changes have their own line and their own score in `Suspects`.
A change that frees a deposit passes the account's limit.

| tried or considered | why not |
| --- | --- |
| any change of a standing bid may take whatever is free | One withdrawal sent to 21 validators at once takes 21 places, and a hundred greedy accounts would triple their quarter |
| every bid pays for its changes ahead | The standard day takes 2.2 of the 2.4 million entries that 14 validators have. So only small deposits pay ahead |
| every small deposit pays ahead, from the first | In a small shard, 67 of 74,565 ordinary bids found no room. The first quarter of an own part now pays nothing |
| a small deposit pays ahead for a replacement too | 40 accounts got 18,000 lone bids into a small shard that had taken 40,832, and 75,000 from one account no longer fitted 14 validators. Replacements now use the shared room |
| new bids stop when a 32nd is free | It cost the smaller traders bids in `RoomTest`, with six lanes full and a rich hundred |

**Cost.** A bid with a deposit too small for a large trader takes twice its room. Such traders share 150,000 bids beyond their own
parts, where it was 300,000. With changes, a hundred accounts can take a sixteenth more of a shard, or an eighth with real deposits.

**The desk's stall.** The benchmark's cluster has room for 261,000 entries, and the desk's 10,000 withdrawals are the last big step of 118,000. Its steps were
counted through the old rules, with no cluster. With 8 entries in a batch and a copy of every fifth, only the desk's withdrawals were refused, 4,105 of them, with 29% of the
shard free. With larger batches or fewer copies all fitted. That agrees with one stall in three runs on a machine whose load varies, though the stalled run itself left no record.

What a full shard still cannot do is [another bug](every-bid-withdrawn.md).

**Tests.** `ChangesTest`, which fails with any one of the three causes put back, and the four cases on changes in `RoomTest`.
