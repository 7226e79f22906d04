# A few unfunded bids kept a busy client's good ones back until the close

**Found by** a model that ran this release and 2.0.0 in turn, on cores of their own. It came with [the client's window](backlog-never-drains.md).

**How it showed.** Two of six validators were killed 3 s before the close. Thousands of bids that were due over a second early missed it, where 2.0.0 missed none.

    ./gavel workload day --validators 6 --threshold 4 --scale 0.3 --seconds 60 --seed 7 --faults kill_spare_late
    taskset -c 0-3 ./gavel rehearse day --out record

| each figure is one run | missed bids | rush wait, s |
| --- | --- | --- |
| 2.0.0 | 0; 0; 0; 0 | 0.8; 1.1; 0.9; 1.0 |
| before | 2,910; 12,636; 2,019; 1,920 | 2.2; 3.0; 2.4; 1.6 |
| the fix | 0; 0 | 0.8; 0.7 |

The third runs were profiled, and the fourth had counters built in.

**Wrong guesses.** That a bid cost more, or that slow lanes were shut. The profiles were alike. The counters showed validators that refused next to nothing and were sent 15,000 entries a second, while over 20,000 were due.

**Cause.** A request kept its whole part of the window until its last entry had a fate. In a rush, [a refusal for funds](refusal-from-a-stale-view.md) takes 2 to 3 s. One bid in 500 was unfunded,
and each held the places of all that had gone with it.

**Fix.** After each answer, a request keeps only the places of its entries that have no fate.

**Cost.** None that was measured.

**Test.** `WindowTest.anEntryThatIsLeftOverDoesNotKeepThePlacesOfThoseWithReceipts`.
