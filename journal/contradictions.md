# Where the manuals of 4.0.0 disagreed

An independent model reader listed 15 contradictions. Another model, which wrote none of the fixes, compared each with the manuals of 5.0.0, and with the code or tests where those are named. It ran nothing for this.
In four of them, the stronger sentence is still not wholly true. Those are 6 to 9, and each remainder is a known issue with a marked test. In 2, the weaker sentence won.

| | the two sentences | now |
| --- | --- | --- |
| 1 | The exchange's key tells nothing of a reserve, or can check a guess. | It also needs the auction's salt, and the argument says so. |
| 2 | A refused bid stays sealed, or does not. | Clients call a bid that was turned away `unconfirmed`. A liar can still have it opened, and [an attempt to stop that](leaks-in-the-opening.md) failed. Promise 2 now also names a bid for the wrong shard. |
| 3 | Thirteen emptied disks lose nothing, or seven may. | Both pages say 13 with no liar, and otherwise 6. |
| 4 | `Pending` comes within 5 s, or a request waits until the close. | The timer leaves out the wait for a turn. |
| 5 | An overload never gives `busy`, or does. | It does once the queues are full. Bids that are passed over are a known issue. |
| 6 | No earlier instruction displaces a confirmed one, or one can. | [Mended](order-of-instructions.md) for commands that read. A stored change whose clock errors cancel still breaks promise 8, which is left as strong as it was. |
| 7 | A book or a lot's withdrawal ends every bid in flight, or not all. | Mended for the page and for TypeScript. A plain bid still outlives them (`FormerLimitsTest`), and the trader's manual now points to that issue. |
| 8 | A second bid needs consent and voiding is final, or not always. | Both mended (`WrongBidTest`). The same words from two machines that have not seen each other can still stand twice (`FormerLimitsTest`). |
| 9 | An account without room can withdraw and lower, or either can fail. | An empty book fits (`RoomTest`). Single withdrawals and lower prices can still fail in a full shard. The sizing page said that every price can be lowered, and now points to that issue. |
| 10 | Waiting share work is at most 20 s, or 30 and more. | [Mended](bugs/more-than-can-be-opened.md), by count, and `ShardLimits` has the page's figures. The floor is longer on starved cores, which the page now says. Liars who stall are another matter, and a known issue. |
| 11 | All but secrecy holds against 6 liars, or "all together" allows none. | The README names receipts, results and money. |
| 12 | The upgrade's steps differed. | The manual points to the changelog's. The service file has not changed since 4.0.0. |
| 13 | `offered_mw` is accepted, or refused. | Both pages have it. |
| 14 | A row that ranks after its receipt is `LOST`, or allowed. | `Complaint` allows it for a member of any set. The auditor's manual named only books, and is mended. |
| 15 | A winner pays its bid, or the clearing price. | Promise 6 gives both. |

## The arguments behind the promises

The same reader agrees with each of the seven rows of [what no design can do](../docs/promises.md#what-no-design-can-do).

It also read [the order of instructions](order-of-instructions.md) as of 6db52f1e. The arguments on overlaps, on slow answers and on the desk hold, for a stopwatch that is within a tenth of the true rate.
The two rows on stored changes show no impossibility, since a clock that nothing slews tells their worlds apart. The last also has a mirror, by reading: a machine is paused, stores a change, and is then slewed forward.
Both counts agree, so the change is confirmed with a date before its own start.
