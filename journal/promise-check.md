# Checking the promises from outside

The rehearsal's checker was written beside the rehearsal, and most fault schedules had never run on 21 validators. So
the records were judged a second time, by a Python script written from the promises and the file formats alone, and each
schedule's record and logs were read to see whether it did what its name says. [docs/promises.md](../docs/promises.md)
is the list that was checked. The script is not kept: a second checker that lived here would stop being independent.

It works out statuses, winners and balances again, and checks receipts, ranks, stamps, the close, the 30 s and every
column. It caught each of 12 records that were spoiled on purpose: a dropped or repeated row, swapped ranks, one cent,
an early or partial result, and so on. It agreed with the project's verdict on every run. It reads only the record, so it
says nothing about secrecy, and it trusts the client library to have verified receipts.

## The runs

21 validators and 75,000 bids, each with a new seed, two runs at a time on one 32-core machine that had other work too
(load 60 to 200). **The times show that overload, not Gavel's speed.** Shorter days have the same bids in less time. In
`quorum_returns`, `kill_all_after`, `split_close`, `skew_behind` and `liars`, 200 or more late bids were added around the
quorum's return or the opening, to see whether an outage extends bidding. None counted.

| schedule | seed | day, s | acknowledged | missed | results, s | what the record shows |
| --- | --- | --- | --- | --- | --- | --- |
| *at cea9452* | | | | | | |
| `kill_spare` | 783662361 | 120 | 74,285 | 0 | 2.6 | 14 lanes at the end |
| `no_quorum` | 575511517 | 120 | 57,996 | 13,752 | sealed | **failed**: finding 1 |
| `quorum_returns` | 30513244 | 120 | 57,816 | 13,948 | 7.3 | nothing published until the return at 40 s |
| `split_close` | 382883549 | 40 | 62,372 | 5,054 | 3.0 | no stamp after the split: finding 3 |
| `kill_entry` | 1066700241 | 40 | 70,123 | 88 | 4.3 | 259 bids were certified in a dying lane and got no receipt from it. All were revealed |
| `kill_successors` | 217917804 | 40 | 73,774 | 0 | 3.1 | validator 2 led; 2 to 8 were killed |
| `kill_all_before` | 137637304 | 60 | 44,379 | 25,128 | 9.6 | the restart took 16 to 19 s, so bidding never resumed |
| `kill_all_after` | 168924323 | 40 | 72,056 | 0 | 24.7 | 11 to 14 s of that was 21 JVMs starting |
| `old_disks` | 1063624046 | 60 | 64,660 | 4,816 | 6.4 | the 6 were back only at the close |
| `empty_disks` | 935675984 | 60 | 70,610 | 813 | 4.7 | the 6 took bids as part of the only 14 |
| `replace_disks` | 808270469 | 120 | 73,651 | 0 | 11.2 | at most 4 unrefilled at once; refills took 4 to 35 s |
| `liars` | 797783494 | 40 | 72,569 | 0 | 6.6 | only 5 lied: finding 2 |
| `skew_ahead` | 688251206 | 70 | 73,227 | 0 | 3.8 | the 6 voted for 10 s, then sealed |
| `skew_behind` | 10592866 | 40 | 73,184 | 0 | 2.9 | all 350 late bids refused |
| *at f327837* | | | | | | |
| `liars` | 435141904 | 40 | 71,876 | 0 | 11.0 | 6 liars |
| `kill_all_before` | 134305884 | 120 | 73,809 | 0 | 6.0 | bidding resumed after 12 s |
| `old_disks` | 804228525 | 120 | 70,100 | 1,795 | 6.1 | the 6 were back 3 to 5 s before the close |
| `isolate_spare` | 818911671 | 40 | 58,818 | 8,643 | 7.7 | load 200, and a median wait of 7 s |
| `replace_disks` | 963347501 | 24 | 15,058 | 48,856 | none | **failed**, outside the fault model: finding 4 |
| *with 123618f* | | | | | | |
| `no_quorum` | 652860498 | 120 | 57,721 | 14,081 | sealed | deposits held |
| `no_quorum` | 575511517 | 120 | 57,992 | 13,730 | sealed | the workload that failed; deposits held |
| `isolate_spare` | 285015640 | 40 | 73,699 | 0 | 2.8 | the 14 acknowledged until 12 ms before the close |

Results are timed from the close or the quorum's return. Every run not marked passed both checkers.

A workload of 500 to 1,800 rows was also written from the format alone, with CRLF line ends, and run on 7 validators. It
had every flaw, ties, twin rows, a copy with its original's header, late rows, amounts of 0 and 2^53, and names such as
`..`, `007` and `7`. It ran calm, on two shards, without a quorum, with all six lies, and with every other fault action.
Each file had the stated columns and values.

A limit on file size was put on one of 4 validators during bidding. It logged the failed write, stopped voting and
exited, and the other 3 finished the day with no bid missed. Both checkers reported the stop, as they should.

## Findings

**1. Deposits with receipts showed as free while the lots were sealed.** Four accounts each lacked one deposit. All
four bids were in the last receipted batch of a killed validator's lane. A process counted a batch only once it was
firm, that is, once it had seen the next certificate, and only the dead owner and its clients had seen that one. No money was
at risk, since funds are judged from the cut, but the promise is "deposits held", and with no quorum the view stayed wrong.
The simulator could not see it, because it checks the ledger's balances and not this view.

Counting every certified batch at once would check most signatures twice, or need a second path through the checker.
Instead a lane that has not moved for a second has its last batch counted (123618f). The window is a few milliseconds
for each lane, so the two later passes prove little; the test in `AdmissionTest` fails without the fix.

**2. The `liars` schedule had five liars.** `bad_blind` must start before the listing, so it assumed that validator 1
leads. In these runs the leader was usually 2, never 1. The lie went to a validator that already sent bad shares, and the
record named another. `bad_blinds` had the same fault. That lie now names validators by number (f327837).

**3. `split_close` leaves neither side a quorum.** It shows that nothing is acknowledged or opened during a partition,
but not the split close that matters most, where one side still acknowledges while the other cannot see it. `isolate_spare` does, so both
were run. In the same way, the schedules with restarts need the full 120 s on a busy machine.

**4. `replace_disks` in 24 s destroys the cluster.** The guess that the wipes outrun the refills was right. A disk went
every 1.04 s, and the logs show that no wiped validator ever finished recovery. Receipts stopped 16 s before the close,
and in the end all 21 were empty at once. The 15,058 acknowledged bids were gone. The cluster published nothing,
and did not start afresh. Seven validators in 6 s did the same.

**5. Left alone: under overload, a bid sent seconds before the close can miss it.** In `kill_entry`, 88 bids due within
25 ms of each other, 2.5 s before the close, were never certified, though at least 14 validators were up throughout and bids
on either side had receipts within a second. They were probably one request at one slow validator: a client hedges
without credit only after three times its usual patience, which was then longer than the time left. That was not
confirmed, since the record does not say where a bid was sent.

## The repeat, after the last fixes

The same script judged 12 more days of 75,000 bids, with new seeds, on one shared machine (load 20 to 110). Each ran once,
and **all passed both checkers**. The last three repeat schedules after 9b97379, which changed recovery.

| schedule | seed | day, s | acknowledged | missed | results, s | what the record shows |
| --- | --- | --- | --- | --- | --- | --- |
| *at 617d152* | | | | | | |
| `no_quorum` | 491729190 | 120 | 57,890 | 13,871 | sealed | no stamp after the kill; deposits held |
| `liars` | 368683821 | 40 | 71,833 | 0 | 10.0 | 6 liars: 3 to 7, and 21 |
| `kill_entry` | 408168875 | 40 | 73,906 | 0 | 2.0 | 59 bids were certified in a dying lane and got no receipt from it |
| `isolate_spare` | 496338195 | 40 | 74,256 | 0 | 1.6 | the 7 had the result 0.2 s after the heal |
| `empty_disks` | 883805870 | 120 | 74,307 | 0 | 1.8 | the 6 refilled in 9 s, then were part of the only 14 |
| `kill_all_after` | 140179744 | 40 | 74,150 | 0 | 14.3 | 7 to 8 s of that was the restart |
| `old_disks` | 1058964766 | 120 | 74,356 | 0 | 2.0 | the 6 refilled in 9 s, then were part of the only 14 |
| `kill_successors` | 869843803 | 40 | 74,170 | 0 | 1.4 | 2 to 8 were killed |
| `kill_entry`, 7 validators, 3 shards | 43251113 | 40 | 74,083 | 0 | 1.6 | 2 were killed in the last 0.5 s |
| *at 9b97379* | | | | | | |
| `kill_all_after` | 234672896 | 40 | 74,184 | 0 | 11.9 | 6 s of that was the restart |
| `empty_disks` | 109433453 | 120 | 74,367 | 0 | 1.9 | the 6 refilled in 12 s |
| `liars` | 837000923 | 40 | 73,908 | 0 | 8.1 | 6 liars |

Three changes that touch tests were also read, to see whether they had lost strictness.

- **`liars` (f327837) is stricter than before.** Openers take shares in order of arrival, so a high number does not keep
  the wrong blind out of use. If the leader were 17 or higher, two lies would fall on validator 21 again, and nothing
  checks for that. The record's `faults.csv` would show it.
- **`MarketTest` (01c3fa6, 0daf1b9) is a little weaker.** It expects the same values, and its polling only reads. But it
  waits up to 60 s where the promise says a few, and passes over any wrong value on the way, not only the stale one. Its
  check of funds under a waiting payout now passes on the trader's own receipts alone, so it no longer shows that the
  client uses the validators' `held`. It still checks `held` itself. Both are since mended: it passes over only the stale
  value, for 5 s, and repeats the check of funds with the trader's store emptied.
- **Stalled tips (123618f) are sound.** A slot counts once, a tip gives no receipt, and the cut and the ledger do not read
  this view. The test would fail without the sweep, or if a deposit counted twice. It does not cover a withdrawal in a
  stalled tip, which frees its deposit in the view although the cut could still leave it out. That was a
  real fault, since mended ([the simulator's journal](simulator.md#two-more-found-by-reasoning)).

## Not checked

Separate machines, real power loss, a whole standard day, and any fault but `kill_entry` on more than one shard.
