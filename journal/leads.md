# Leads

Independent model testers and readers of 5.0.0 suspected these, by reading or from runs with no control. Each needs an attempt to reproduce it.

**Validators**

- With one of four validators paused and 30 credits a second, `exchange accounts` twice exited with 3, and once took 24 s. By reading, it needs equal pages from validators whose heights keep moving.
- `SeveralDaysTest` failed once with "no good bid got a receipt", while the machine had a load near 200. The cause was not traced. Its day lasts 3 s, and a test in the same JVM sealed 6 s late just then.
  Starving it did not bring the failure back: it passed on four, two and one shared core at a low priority.
- With 21 validators and two shards on eight shared cores, 110 rows had their result after 180 s. On six cores a day with no faults took 45 s, and three auctions together had no result in 2 minutes.
  By reading, `Closing` and `CutMaker` retry at a fixed rate, which starved cores cannot keep up with.
- If an outage ends 300 to 400 ms before the close, as many bids miss with `keep` as without.
