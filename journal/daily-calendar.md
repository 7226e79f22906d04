# The daily calendar

A trial as the exchange's operator found that a day takes seven commands and six jobs by hand. Nothing listed the next auction, or said that one was missing.

## Design

| question | options | chosen |
| --- | --- | --- |
| how it knows where it is | a state machine with its own journal, or rounds that compare the calendar with the cluster and the folders | Rounds. A journal can disagree with the cluster after a kill, and two copies would have to share it |
| how it acts | call the library, or give the operator's commands in its own process | The commands. The checks for another day's file, the salts and the exports' columns then exist once. It costs a set of connections for each command, and one reading of the rows for each of the settlement, the awards and the documents |
| listing once | its own mark, or the ledger | The ledger. A name that has ever been listed is left alone, so a cancellation stands, and so does the gap in the middle of a postponement |
| publishing once | a mark for each file, or a rename | A draft folder is synced and renamed, and a rename onto a folder with files fails. `done/NAME` lets the operator move gigabytes of evidence away |
| two copies | both work and one rename wins, or a file lock | The lock, for publishing only. Without it neither could delete the drafts that a kill leaves, and both would write the chain of audits. A paused holder holds the other up, until an alert brings a person |
| a handover | follow it, or stop | Stop. The chain of audits needs a person's pass for the old cluster anyway |

It publishes auctions that were listed by hand too, because the audit of the next day is `UNCHAINED` without them.

Three things came from reading the first version:

- `exchange list` logs an order when it refuses a past delivery, to end earlier attempts. A bad file that was tried every 5 s would have logged 2,500 orders in a morning, and 4,096 make every draft lapse. A refused file now waits for a change, or 2 minutes.
- A corrected capacity file that came after the listing was ignored in silence. It now raises an alert. Amending by itself was rejected, since a stale copy of a file would then change an open auction.
- A copy that started in an outage knew no auction, and called every day unlisted. It now says only that it is cut off.

## A week of kills

`cli/src/test/week` ran seven days of 60 s on four validator processes, with two copies that had only the role `market`, and confidential auctions. Its mishaps were a late file, a changed file and a postponement, a missing file,
a winner with no EIC, damaged evidence, and a quorum lost across a close. A copy got SIGKILL within 0.3 s of the start of each of the six steps of each of the six listed days.
In 28 of those 36 the step was begun again, and each kind of step at least twice. In the others it had finished first.

Each day was listed once, and the postponed one twice. No published folder changed its inode. The ledger, the settlements and the awards each came to the 2,950.00 that the bids imply, and all six audits passed in one chain.
Prometheus 2.42 saw all 12 alerts fire and end, with the rules' waits removed and two thresholds lowered. `promtool test rules` checks the real thresholds. It was one run, and no power loss was tried.

## Speed

`benchmarks/calendar-speed.sh` settles a day of megawatts and times one round. Each size ran once, on four cores that the command shared with four validators, on a busy machine.

| options | bids | files of awards | public | settlement and awards, synced | evidence | audit | most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--scale 0.1 --accounts 40000` | 150,000 | 27,534 | 0.4 s | 5.1 s | 10.0 s | 5.5 s | 1.6 GB |
| `--scale 0.15 --accounts 70000` | 225,000 | 43,250 | 0.3 s | 6.3 s | 11.9 s | 7.6 s | 2.3 GB |

So over 40,000 traders' awards take far less than the minute that was wanted, at 15% of the standard day's bids. The standard day itself and ten times that were not run, for lack of a free machine.
If all of the step's time grew with the bids, the standard day's would be 42 s. It reads the rows twice, so taking the settlement from the awards' reading is the first thing to try if that proves slow.

## Not built

The awards are a CSV file for each trader, with no statement of its balance. Nothing is published again after a curtailment. There is no systemd unit for the command.
