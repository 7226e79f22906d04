# On starved cores, validators buried the close in their own repeats

**Found by** an independent tester, whose 110 rows had their result after 180 s, with 42 processes on eight cores.

**How it showed.** 21 cold validators on three cores took 30.5 s for 300 bids: 7 s from the reports to the cut, 7 s to log it, and 8 s for the shares.
In the simulator, with 4 ms for the least event, the settlement took 120 s and 249,000 messages besides heartbeats. A quick close takes 10,700.

**Causes.** I had blamed `Closing` and `CutMaker`, as the reviewer had. They were an eighth of it, and the log was most of the rest.

| messages until the settlement, at 4 ms an event | before | after |
| --- | --- | --- |
| the log's probes and their echoes | 69,097 | 6,559 |
| its statuses and new views | 67,962 | 12,107 |
| reports | 30,534 | 1,176 |
| wishes for another leader | 23,709 | 1,659 |
| offers of a waiting command | 20,767 | 4,490 |
| all but heartbeats | 249,266 | 59,512 |
| seconds | 120 | 55 |

Every repeat came at a fixed rate. And a leader had at most 1.5 s until 21 in a row had failed, though a quorum's round trip took longer than that.

**Fix.** [`Backoff`](../backing-off.md) times the repeats. The probes' period and a leader's time now also follow the answered round trips. A repeated report needs no check, and a repeated cut only a signature.

**What is left.** The real day of three cores is [no quicker for it](../backing-off.md#measured), since compiling and cold code take most of its time.

**Cost.** A message that is lost several times on a link that stays up is made good up to 2 s later, and not 0.2 to 1.2 s.

**Test.** `StarvedCloseTest`. With 2 ms an event it counted 6.9 times a quick close's messages before, and 3.0 now.
