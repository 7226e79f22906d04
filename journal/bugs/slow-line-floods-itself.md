# A client on a slow line asks for so many copies that none arrives

**Found by** an independent model tester of the operator's tools, on real processes behind a relay that shared one rate between the replies. It is not fixed.

| command | validators | data | line | outcome |
| --- | --- | --- | --- | --- |
| `bid place` | 10 | 20,000 lots | 8, 4 and 2 Mbit/s | Nothing is sent, and it exits with 3. |
| `audit export` | 10 | 24 MB | 20 Mbit/s and less | It exits with 3. At 50 Mbit/s it succeeds, after fetching 105 MB. |
| `exchange hand-over` | 7 | 40,000 accounts | 4 Mbit/s | The old log ends, and every repeat exits with 3. Neither cluster takes an order until it is given from a faster line. At 8 Mbit/s the third try succeeded. |

## The cause

`Inquiry` takes a validator as overdue after 600 ms, even while its reply is arriving, and asks one more. The copies share the line, so each makes all the others later.
After 15 s the round counts as stale, and the inquiry fails with "none answered in time". `Link.watch` likewise counts only whole replies as a sign of life.

## The test

`SlowLineTest`, which is expected to fail.
