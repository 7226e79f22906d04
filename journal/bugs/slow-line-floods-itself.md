# A client on a slow line asks for so many copies that none arrives

**Found by** an independent model tester of the operator's tools, on real processes behind a relay that shared one rate between the replies.

| command | validators | data | line | outcome |
| --- | --- | --- | --- | --- |
| `bid place` | 10 | 20,000 lots | 8, 4 and 2 Mbit/s | Nothing is sent, and it exits with 3. |
| `audit export` | 10 | 24 MB | 20 Mbit/s and less | It exits with 3. At 50 Mbit/s it succeeds, after fetching 105 MB. |
| `exchange hand-over` | 7 | 40,000 accounts | 4 Mbit/s | The old log ends, and every repeat exits with 3. Neither cluster takes an order until it is given from a faster line. At 8 Mbit/s the third try succeeded. |

## The cause

`Inquiry` took a validator as overdue after 600 ms, even while its reply was arriving, and asked one more. The copies shared the line, so each made all the others later.
After 15 s the round counted as stale. `Link.watch`, `Upkeep` and the 8 s of `EntrySearch` likewise saw only whole replies.
The TypeScript client tripled its requests every 300 ms and gave each 15 s in all, which is also what the board gave its one server.

## The fix

One reply that trickles may be a liar's. If more are arriving than may lie, one is honest, so it is the line that is slow. `Links.awaitHonestReplies` says when that is so.
A read then asks no further validator, and its time limits and those of its connections start anew. `Downloads` does the same in TypeScript. The board has one server, and waits while bytes come.

## Wrong guesses

- Waiting for any reply that is arriving would let one liar hold a reader for ever.
- Stopping when a further copy adds nothing to the total rate fails too, since liars can share a rate as a line does.
- Trusting a reply that will soon end at its present rate gives each liar that long.

## What it cost, and what remains

Nothing on a fast line. A slow one still carries up to 2q - n copies, and most commands still give a read 30 s. If no more validators can serve a reply than may lie, it must arrive within 15 s.
A validator that has yet to begin its reply counts as silent, so starved ones can still all be asked.

At 4 Mbit/s the export now took 24 s and the hand-over 21 s. The bid took 42 s and 19 MB, about ten copies, with its ten validators on four cores.
At 3 Mbit/s the TypeScript client read 20,000 lots from seven validators in 14 s, where it had failed. Each is one run.

## The 30 s, and the same listing twice

With 4 validators behind 600 kbit/s, `bid place` on a listing of 2 MB exited with 3 after 30 s. `Futures.await` now begins its time anew whenever an honest reply is seen to be arriving (`SlowLine`).
A log of the requests then showed that one command fetched the listing twice, the second time just as the first ended. A client now shares a download among its readers, and keeps the latest.
At first I had counted four fetches, but that log also had another process's requests.

The copies stay. To stop reading all but the quickest would save time and change no answer, and was not built.

A read of the account's own entries still ended after 2 minutes, and a change waited 30 s for the read that confirms it. Both times now begin anew in the same way.

## A failed attempt at one copy

A reply that grew by 50 kB a second no longer counted as overdue. The listing was then fetched once. But one liar that sent a long false reply at a slow line's rate held a reader on a fast line for over 20 s, and six can take turns.
That was reverted, since near a close it costs bids. Until a reply is whole, such a liar and a slow line look the same, so any rule that fetches one copy has this fault.
Pieces that can each be checked would let seven validators send different parts. A listing's id is one hash of all of it, so that needs a new format.

## The tests

`SlowLineTest`, and the two tests with `readInParts` in `client.test.ts`.
