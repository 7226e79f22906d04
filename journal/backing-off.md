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

**Real processes showed no gain from it.** 21 cold validators on three cores took these times for 300 bids. The runs differ by more than any change.

| seconds to the result | d9aee186 | backing off | and with the vector routines compiled sooner |
| --- | --- | --- | --- |
| beside other work | 30.5 | | |
| side by side, on three cores each | 25.4 | 27.4 | |
| alone, under a profiler, twice | | | 20.2, 35.3 |

On two cores each, neither of the first two builds had ended its rehearsal 77 s after the close, when the run was stopped. The tester's day of two shards and 180 s was not played again.
On a whole day with seven gone and three restarted, two validators counted about 230 and 130 repeats, nearly all of them fetches and barriers.

## What stands in the way

I had expected the real processes to follow the simulator. But at that size they are slow rather than buried: the two compilers took 1.3 of the three cores throughout, and the rest ran cold code.
The shares took 7 to 18 s of each run. In the slowest, five validators then spent 38% of their time compiling, 23% on their peers' packets, 21% on the core thread and only 11% on the arithmetic.

In the simulator, time still grows faster than the slowness. At 4 ms heartbeats are two fifths of all messages, and a process that is slow for them looks silent, so they cannot back off.
The log's statuses are a fifth of the rest, since each change of view announces itself to all.
