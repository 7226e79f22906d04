# On slow links, idle validators passed over small traders' bids until the close

**Found by** an independent model tester of the core, reading [the fix for an overload](slow-lanes-stay-open-in-an-overload.md).

**How it showed.** Four validators took 30 bids a second, with proxies that delayed each link between them. One client bid every 50 ms, and 200 others every 20 s.

| one-way delay | the small traders' longest wait, and their bids that were excluded | with this fix |
| --- | --- | --- |
| 400 ms | 11.0 s, and 4 | 2.8 s, and none |
| 600 ms | 27.7 s, and 32, sent up to 15.5 s before the close | 5.4 s, and none |

**Cause.** That fix shut a lane once its oldest receipt was a second late, whatever the reason. Where every receipt takes longer, the lanes were shut together for most of the time, and each try of a waiting client was a new draw.
Its author knew that the lanes would shut, and wrongly took that for a mere delay.

**Fix.** A lane may wait up to twice as long as its last batch took that had none ahead of it. That measures the network, and not the lane's own queue. On full machines a batch alone is slow too, so the longer wait
ends as soon as the process itself falls 100 ms behind.

The overload must not come back, so the earlier fix's day ran before and after, in turn, six times on each number of cores.

| cores for 7 validators and the load | missed bids of 30,000, before | after | days that broke `progress` |
| --- | --- | --- | --- |
| 4 | 187 to 757 | 218 to 1,000 | 0, and 0 |
| 3 | 1,101 to 2,757 | 736 to 2,090 | 2, and 0 |
| 2 | 20,671 to 23,364 | 18,423 to 24,359 | 6, and 6 |

The last row is the known issue of machines that cannot take all the bids.

**Tests.** `TimelyReceiptsTest.soDoesOneWhoseReceiptsAllTakeTwo` and `butNotIfItsOwnProcessFallsBehind`.
