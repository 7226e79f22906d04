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

The next two ran once each on 32 cores at low priority, again beside their four validators and other work. About 11,000 bids of each did not get in.

| options | rows | files of awards | public | settlement and awards, synced | evidence | audit | most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none: the standard day | 1,488,801 | 39,980 | 0.3 s | 7.5 s | 9.7 s | 6.6 s | 5.9 GB |
| `--accounts 400000` | 1,488,118 | 238,036 | 0.3 s | 27.9 s | 13.8 s | 10.9 s | 7.0 GB |

So the standard day's awards take an eighth of the minute that was wanted, and the time grows mostly with the files. Ten times the bids was not run, since it needs several shards' machines.

## After a curtailment

Replacing a published folder would lose what a trader was told, and could not be done by one rename. So the Nth curtailment is one more job, `NAME+N`, with the same steps and marks. No auction's name can have a `+`.
It costs a second export, which is what lets the audit check the refunds. If two curtailments come between rounds, only the later is published. A folder during whose making another came is thrown away.

## A young file, a lost quorum and a handover

`--once` passed over a file under 3 s old. Saying why would still have failed a job that copies a file and then runs the command, so a round now waits out the 3 s.
`DailyRunFaultsTest` loses the quorum before a listing and across a close, and hands over with a day unpublished. Neither needed a change.

## Not built

The awards are a CSV file for each trader, with no statement of its balance. There is no systemd unit for the command.

## Its times, and its test

The standard day's 40,000 files of awards took 7.5 s on 32 cores, and all its steps 26 s (`benchmarks/calendar-speed.sh`).
A file in the inbox is read once it has rested for 3 s. One that is refused is tried again when it changes, and every 2 minutes. One whose MW change after the listing raises an alert, and changes nothing.
With `--every 60s`, names have the time, as in `2027-03-01-110100`, and a day is listed in its first three quarters.

`cli/src/test/week FOLDER` plays a week of short days on real processes, kills the command in every step, and sees each alert fire. It needs Prometheus.
