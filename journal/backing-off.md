# Backing off

## The problem

A validator repeats whatever has had no effect, since a link may drop messages. Each part did so at its own fixed rate. But a message without effect is nearly always waiting at a slow peer,
so [on starved cores](bugs/starved-close-buried-in-repeats.md) the repeats came to twenty times the messages that a close needs.

## The rule

`Backoff` doubles the wait with each repeat, at most three times and to at most 2 s. A message that says something new is no repeat.
The wait is the first again when a loss is likely: while no quorum is heard, and when a peer has restarted or has a new link. A liar can bring that about, and so gets back the old rates and no more.
`gavel_repeats_total` counts each kind.

| path | now |
| --- | --- |
| reports, cuts, and questions for what backs them | back off, and end once the process has an attested cut |
| an owner's question for votes | backs off until its lane has caught up, and not only until the next certificate |
| the book's barrier, the hold, the releases, the tally's votes | back off |
| the log's votes, wishes, statuses, commands and checkpoints | back off |
| the log's probes | at three times the round trip of 2q-n answers, up to 2 s, where 300 ms was the most |
| fetches, and so the refill | only counted, as below |
| questions for acks, and an opener's for shares | doubled already, by rules of their own |
| `proposeCopy` and `passOnWhatIsLeftBehind` | unchanged. Each acts once for an entry, and `gavel_paths_total` counts it |
| recovery's questions, and the barrier of the log's reads | unchanged. A returning quorum and a reader wait on them |

## Options

| option | verdict |
| --- | --- |
| stretch every wait with the lateness of the process's own timers | Not built. It costs nothing after a loss, but 13 quick validators would still bury a slow survivor. |
| back off with no way back | Not built. The first seconds after an outage would be lost, just when they are dear. |
| fetches back off too | Built, and taken out before it landed. A peer that offers again is asked again, which lengthened the wait for the others: `FollowingTest` took 7.8 s where it allows 5. |

## Measured

The simulator closes 21 bids at 21 validators, with events and jobs made slower from the close on. These are single runs of one seed, and count all messages but heartbeats.

| the least event | before | after |
| --- | --- | --- |
| 2 µs | 10,724 in 0.29 s | 10,787 in 0.30 s |
| 1 ms | 23,619 in 4.9 s | 20,217 in 4.8 s |
| 2 ms | 73,757 in 23.3 s | 32,471 in 17.1 s |
| 4 ms | 249,266 in 120 s | 59,512 in 55 s |



## What stands in the way

Time still grows faster than the slowness. In the last row heartbeats are two fifths of all messages, and a process that is slow for them looks silent, so they cannot back off.
The log's statuses are a fifth of the rest, since each change of view announces itself to all.
