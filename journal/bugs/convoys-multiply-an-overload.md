# After a passing overload, a busy client's convoys kept the cluster too busy

**Found by** a model that ran the whole day on one machine, with 21 validators and shared connections. The [fix for overtaken bids](old-bids-overtaken.md) had caused it.

**How it showed.** All validators ran a tenth of the time for 20 s, from 110 s before the close. With 2.0.0 the waits were normal 6 s later, and results took 14 s.
With e3be2138 the waits were long for another 50 s, a bid cost 39% more processor time, and there was no result within 60 s. Busy loops beside the cluster for 25 s did the same.

**Cause.** Every request that a client sent in an outage took up to 64 waiting bids along, and every receipt sent them all again. That suits a trader with a few bids.
A client that sends 500 a second to a busy cluster sent 46,000 entries a second for a backlog of 2,500. It also copied the whole backlog for every request.
[Bursts had a fault of their own](backlog-never-drains.md).

**Fix.** A backlog of more than one convoy fills a convoy, and is woken, at most every 100 ms. A bid that goes along while the backlog is woken counts as woken, which happens once in a wait.
The same client now sends 2,000 to 2,600 entries a second. A backlog of 64 or fewer behaves as before.

This alone did not mend the whole day, which still took a minute to recover. With [the lanes' fix](slow-lanes-fill-with-copies.md) too it took 12 s.

**Failed attempts.** A first run on a machine that other work had filled was starved from its start with both releases, and its profile showed nothing.
Pacing the convoys during a wake as well sent 200 waiting bids as single requests, which an earlier test forbids.

**Cost.** A client with over 64 requests waiting may have a new bid pass older ones by up to one wait, which is 3 s at most.

**Test.** `OutageTest.aLargeBacklogIsNotSentOverAndOver`.
