# After a slow spell, the lanes filled with copies

**Found by** a model that slowed all 21 validators to a tenth for 20 s. Release 2.0.0 was back to normal 6 s later. This one took 50 s, and had no result within a minute of the close.

**Cause.** It came with [the fix that keeps a slow lane open](old-bids-overtaken.md). Such a lane could have 16 full batches out, which on starved machines is many seconds' work.
Clients gave up on those batches and sent their bids elsewhere, where they were proposed again, which made the lanes slower still. Every copy also has to be opened.

**Fix.** A lane whose oldest receipt is 600 ms late takes no more while 1,024 of its entries await receipts. One that is slow for the network's sake, with less out, stays open.

Seven validators on five shared cores had 2,000 single bids a second, and were slowed to a twentieth for about 20 s. One run each, except the first row:

| | copies for each bid | back to normal, s |
| --- | --- | --- |
| before (five runs) | 0.45 to 0.60 | over 24 |
| release 2.0.0 | 0.04 | 9 |
| its rule: shut at any receipt that is 600 ms late | 0.04 | 9 |
| the fix, and no copies at all in a slow lane | 0.04 | 6 |
| the fix | 0.09 | 12 |

These runs had the clients from before [their own fix](convoys-multiply-an-overload.md). The fourth row was dropped, since a liar that sits on a bid could then keep it out of a slow cluster.

**Cost.** When receipts take over 600 ms, a lane carries about 1,024 entries in that time.

**Test.** `TimelyReceiptsTest.aSlowLaneThatMovesTakesNoMoreWhileItHasAFullBatchOut`.
