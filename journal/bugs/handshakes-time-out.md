# On busy cores a crowd's handshakes nearly all failed

**Found by** the model that fixed [strangers-displace-accounts.md](strangers-displace-accounts.md), as a doubt about the niceness of the thread that shakes hands.

**How it showed.** One validator was held to one core, beside loops that never rest. A client connected and asked for its health, first 100 times in a row and then 1,000 times at once. Each figure is one run.

| busy loops | niceness | one at a time, median and worst | 1,000 at once |
| --- | --- | --- | --- |
| 1 | 10 | 22 and 63 ms | 5.9 s |
| 1 | 0 | 12 and 28 ms | 4.1 s |
| 3 | 10 | 53 and 135 ms | 14.9 s, and 837 failed |
| 3 | 0 | 18 and 45 ms | 4.5 s |

So the niceness starves no single account, but a crowd could get almost nothing.

**Cause.** Netty ends a handshake after 10 s, which counted its waits for the server's own thread. A crowd's first steps all queue ahead of any second one, so they ran out together with the work done.

**Fix.** The limit is 2 minutes. The table of connections already bounds unfinished handshakes, and displaces them first. The niceness stays, since [without it a flood costs bids](../strangers.md#off-the-bids-threads).

In one more run with three busy loops none failed. That crowd took only 10.4 s, so it shows little.

**Cost.** A bare socket keeps its place for longer, while there are places to spare. A crowd on such cores still takes that long to get in.

**Test.** `IdleStateTest.aHandshakeMayWaitBehindThoseOfAllTheTraders` checks the limit. A test that waited for it would take over 10 s.
