# Checking the promises of 4.0.0 from outside

Lines, links, sets, divisible lots and credit limits changed most of the rules. So a model that wrote none of the product repeated
[the outside check](promise-check.md), with a client and a checker of its own. **It found two wrong answers in 28 days. Both are mended.**

## What was checked

A day had three auctions on real processes: 4 validators with 2 shards, or 7 with one. Two auctions closed together and one 3 s later, some with
deposits and some with a credit limit. During bidding the exchange revoked a key, suspended an account and withdrew two lots. Thirty accounts spoke the wire
format, with false links, forged copies and broken sets among their bids. Two more used the trader's commands, from two folders each.

| promise | check |
| --- | --- |
| an acknowledged bid is saved | its bytes are at the receipt's place in the cut, and it has one row, which ranks no later |
| late and refused bids never count | no stamp is past the close, and no entry that was sent late or finally refused takes part |
| lots open whole, with one winner for all readers | every process serves the same result, rows and fates, and the audit passes |
| lines, sweeps, links, sets, bars, withdrawn lots, clearing and limits follow the rules | the checker opens the cut with the whole key, and works out every status, price and fill |
| invalid bids cost nothing | each balance is right to the cent after the three auctions and a payout, and nothing stays held |
| results come within 30 s, or lots stay sealed | none comes before the close or without a quorum. The 30 s count from when restarted processes answer |
| the latest instruction stands | an account's bids are what its commands and their exit codes say. A quorum's read shows every receipt |
| allowances hold | no bid is taken 3 s after its allowance is used up, and withdrawals still are |
| confidential rows need a pass | strangers and rivals get no row, share or chunk, and the bulletin matches the bids |

The checker caught each of 21 ways of doctoring a good record, such as a lost bid, half a set and a missing cent.

| commit | days | faults, one set for each day | broken |
| --- | --- | --- | --- |
| 4d769555 | 12 | none, kills, pauses, an emptied disk, a split, flapping partitions, all killed after the close, a slow clock, and liars | 2 |
| 591aa776 | 11 | none, a split, flapping partitions, random kills and pauses, an old disk, a lost shard, and liars | 0 |
| b6987dd4 | 5 | an emptied disk, a split, flapping partitions, all killed after the close, and a liar | 0 |

The 27 days that ended had 85,197 entries, 57,733 of them with receipts, 13,334 linked bids and 2,327 complete sets. These are small days on four shared cores, so missed bids and waits were not judged.

## Findings

1. **A later auction could settle first.** After a split across two closes, the later auction charged an account under its credit limit. A funded bid that should have won the
   earlier one was then `unfunded`. Only equal closes had waited for each other. 51335cc8 mends it.
2. **A revocation or a suspension could make other traders' bids unopenable.** With flapping partitions and no liar, two validators signed one price and two another, so no result came.
   The bar had a chunk combined again, but the work that was prepared for the old combination was still used. The wrong key in their heaps was exactly one quorum's
   combination less another quorum's blind. 9496d2c1 mends it.

Some alarms were the checker's own. It rounded a stamp of 1 ns before the close, and expected no fate for a barred set's commit. It once counted 33 s to a result, 18 s of which were JVMs starting on starved cores.
It also had to learn from the rows that a book does not break the lines of its own rows, and that a swept withdrawal is `void`. Those days were judged again from their records.

## Secrecy

On three days in a row, at 591aa776, every message between 4 validators was recorded. The checker knew all secrets, and worked out each value that would let two validators and the exchange open a bid.
It searched for those at every byte of the traffic, the data folders, the logs, the metrics and the routes' replies.

Before the close it found no amount, key, plain share or blind for any of 9,578 entries. Afterwards it found no key and no share of either kind for 3,090 refused or late entries, or for 652 members of sets without a commit.
The same price and quantity, sealed again and again by the trader's commands, repeated no salt, body, tag or link. As a control, the search did find shares, keys and amounts where they are allowed.
This observer only listens and asks, and does not look at shares of folds. `SecrecyTest` has the active attacks.

## Four changed tests, read again

| test | as strict as before? |
| --- | --- |
| the smuggling liar, 5c1a7185 | Yes. Only the liar changed, and the test still demands a smuggled row |
| the withdrawal in a cancelled listing, 8a1a968a | Yes. Exit 3 is the true answer, the ending is unchanged, and three new histories cover the resend |
| the allowance in `AccountsTest`, bd78912b | No. It lets three bids pass, which is a known issue, and `ChangesTest` keeps the exact limit. Its retry also stopped at a slip and never reached a validator. That is mended |
| `RoomTest`, 4059e8ac | No. At least seven cases were dropped. Four pass, and are restored. Three failed at 4d769555: an account with no room left cannot lower a price, nor bid in the next auction, and six greedy accounts on 15 validators send 37,896 tries of a standard day elsewhere |

## The second check

Another model that wrote none of the product repeated the check after the changes to overload, archiving, confidential results and the opening.
The checker is in `checker/` at 357fefde, on the branch `tried/checker`. **None of 22 days gave a wrong answer, and one failed the checker's limit of 30 s. Archiving had two bugs, and both are mended.**

| commit | days | faults, one set for each day |
| --- | --- | --- |
| 12c69a76 | 7 | a flood in the last 5 s, alone and with pauses, flapping partitions, a kill, a split or random faults, and a liar that copies bids |
| d1b9ae7c | 9 | none, flapping partitions, a split, random faults, a fast clock, and all killed before the close or just after a flood |
| d1b9ae7c, patched so that the first of 3 shards has no accounts | 2 | a flood with flapping partitions, and a lost shard |
| 5a270791 | 4 | a flood with flapping partitions, all killed after the close, random faults, and none, with the search for secrets |

These clusters had 3 or 4 validators, and a flood at most 12,000 entries. The metrics showed that lanes passed entries on. On a day without liars, one validator's `closed` was taken as final.
No shard ran out of room, so only `RoomTest` and its neighbours cover those rules.

The last day of random faults had its result 30.6 s after the close. Five of its 8 processes had been killed, and their JVMs took 18 to 30 s to start, on four cores that they shared with another cluster.
Both shards had a quorum again 20.5 s after the close, so the result took 10 s from there. That schedule counts from the close even when it takes the quorum away. The day was not run again.

One process archived and unarchived 12 times under readers, with either side killed and a peer refilling, and lost no row. A full shelf and a nearly full store gave clear errors. With 49 rewrites of the stores
during bidding, and then every process killed, all 50,176 receipts had their rows. In a confidential auction, revoked keys, suspended accounts and stale passes read nothing, and no mix of slots gave a rival's row.

1. **A validator could call a revealed row excluded,** if an archive deleted the rows during a read of grouped fates. Only the read of a single fate looked at the archive's mark afterwards.
   A client needs 2q-n such words. d1b9ae7c puts fates and pages behind one guard.
2. **A start could delete a cancelled auction,** if `unarchive` had failed and the running process had then copied the auction from its peers. This was found by reading, and shown in `StoreTest`.

Some alarms were again the checker's own: a doctored allowance that broke no rule, malformed entries in the first run of rewrites, and a spy that still expected members without ciphertexts.

Every changed test up to c961cbb5 was read again. Those that are not listed here are as strict as before, or follow a rule that was changed on purpose.

| test | what became less strict |
| --- | --- |
| `EntryQueueTest` | It was deleted, and nothing tested the wait for a batch that remained. `OverloadTest` now does |
| `TimelyReceiptsTest` | A slow lane no longer had to hold back one of its first 20 bids. That is restored |
| `AdmissionTest` | A lane without votes sends new clients elsewhere after 5 s, not 1.5 s. That is the new design |
| `LastMomentsTest` | The test of a stalled bid now passes because the bid is held. One that is turned away still loses its place, which `OverloadTest` lists |
| `PlantedBugTest` | All 76 bugs remain, with the same symptoms. Most are now caught on scripted days, so it no longer shows that random days reach them |
