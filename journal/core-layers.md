# Layers, timers and metrics in the core

## The problem

The tick, the storage and the admission of bids are all due for a redesign, and each was hard to change alone.

- `core.lane` was one flat package of 55 classes, so any of them could call any other. `gavel.core` was both its top and its
  bottom: `Self` imported from `lane` and `fetch`, and they imported `Self`.
- `Receipts` gathered acks. It also detected overload, partitions and pauses, and throttled share work through two setters on `Self`.
- About a hundred durations were spread over the classes that used them. Many assume 17 ms ticks, and no test said so.
- No metric showed a bid, a receipt or a tick, and nothing told the causes of `busy` apart.

None of this was to change behaviour.

## Showing that nothing changed

Seeds 1 to 16 of the simulator were replayed with `--messages` before the work and after each of its three commits. That is
278,576 lines, with every message's time to the microsecond. All three are the same, byte for byte, once the new name
`CloseMessage` is read as `LaneMessage`. None of those days has a liar that garbles messages by reflection, so four that do
(55, 67, 104 and 111) were compared at the end. They differ only in three lines that print the renamed `LaneMemory`.

This is stricter than it looks. A simulated process is charged for each reading of its monotonic clock, so one reading more moves
every later event. It shaped two decisions below. It does not cover the node's port, whose routes were edited to count answers. Nor does it cover
the planted bugs: one patch still compiled, but took a method's new `public` for its own, and only running it showed that.

## Packages

| package | classes | public | lines |
| --- | --- | --- | --- |
| `lane` | 20 | 20 | 3,170 |
| `repair` | 8 | 7 | 1,210 |
| `receipt` | 11 | 7 | 1,370 |
| `admission` | 16 | 8 | 1,740 |
| `bidding` | 1 | 1 | 540 |

The plan was four packages. But `Lanes` builds all the parts and they all use `Replica`, so with both in `lane` every package would
have been in a cycle with it. The wiring is therefore a fifth. Three other guesses from the classes' names were wrong too.
`SpareBatches` belongs to `lane`, since the voter asks it about rivals. `BookBarrier` and `SlotIndex` belong to `receipt`, since
lookups need them and admission needs lookups. And the records in recovery's messages had to move to `message`, or the lowest package
would have imported the highest. `LayersTest` now keeps the order, with `legacy` as its one exception.

A member became public only where the compiler's own references crossed a new boundary. That hides half of `admission`, and no
whole class of `lane`: the tick's steps are still in `Lanes`, which calls each part by name. A facade would only have forwarded those
calls. The way to narrow it is a tick that returns its effects as a value, which is part of its redesign.

## Pace

The first idea was a stored state, moved on by each look. It would have changed behaviour, because a state can change by time alone and
a bid that comes between two looks is judged by the clock as it is then. So the three states are worked out at each question, and
the table in `Pace` describes the transitions and does not drive them. `PaceTest` takes each one. Strain is not a fourth state, since
a lane can be flowing and strained at once, and it concerns the whole process.

One oddity was kept. All of a process's auctions report to one `Strain`, and the latest report stands.

## Timers

`Timer` is an enum of 98 durations. Constants with a unit in their names would have been folded by the compiler, but could not be
listed for the manual. The reasons are comments and not strings, so an editor shows them at each use, and `TimerTest` makes the
manual's tables from them. Checking a hand-written table would have left two descriptions of each timer.

The test also states the relations, such as that the first guess at a receipt's wait is three to six usual ticks. All held as they
were. Writing them down showed one that no comment had: lookups date a batch back by the wait for the cut so that it counts as old, which
works only while that wait is longer than the wait for a receipt. The 16 ms between aims stays in `BatchHeader`, since it is part of the format.

## Metrics

The core reports counts to a `Meter`, which returns nothing. Its stopwatch reads the clock itself, because readings through `Host` would
have changed every simulated day. Answers and the wait for a receipt are counted at the port, where each request passes once, and so the
wait includes the queue for the core thread.

A count for each reason seemed harmless until `account_suspended`. The log says who is suspended, so that counter would show when one known
account tries to bid. It and `key_revoked` are counted as `unknown_account`.

In a loop on one thread, a tick's nine steps and its counts cost 0.6 µs, and a request's counts 0.1 µs. A tick's work takes over 2 ms.

Two rehearsals of 4 validators on four shared cores were scraped every second. These are their last scrapes, summed:

| | 60,000 bids in 20 s | with a burst, a flood and two greedy accounts |
| --- | --- | --- |
| entries received, and the sum of their answers | 66,634 and 66,634 | 598,298 and 598,298 |
| answered `busy`, and the sum of its causes | 171 and 171 | 449,681 and 449,681 |
| the largest causes | `unconfirmed_refusal` 98, `too_slow_for_client` 73 | `suspect` 440,131, `account_room` 9,197 |
| entries in batches, and bids with a receipt by the record | 58,956 and 58,693 | 75,217 and 70,821, besides the greedy accounts' |
| mean wait for a receipt | 42 ms | 43 ms |
| mean `sync`, `gather`, and the working steps together | 1.2, 0.7 and 2.4 ms | 2.0, 1.4 and 2.8 ms |

The second day broke the promise of progress, with 16,854 bids missed, and so did the code from before this work, with 24,611. The rows that the
check printed were the bursting account's. The causes point to room and not to time, in heaps that were sized for a small day. It was not traced further.
