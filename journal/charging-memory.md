# Charging memory before it is used

Four requests of 6.0.0 filled a heap that had a budget for clients. Each time the budget counted something other than what was held: the text of a head and not what was parsed from it, or a reply only once it was queued.

## The rule

Whatever a request makes a process hold is on its connection's `Charge` before it is allocated, or is not kept.

| what | how |
| --- | --- |
| the query, and `Accept` | parsed for each look and not kept. What Vert.x keeps of a query is charged, and a query has at most 32 parameters |
| a body | its array is charged as it grows, and `Wire.decodedBytes` is charged before it is decoded |
| a reply | `Wire.encodeWithin` and `Json.encodeWithin` ask a `Room` before each allocation. An event loop gives up at 32 KiB, and hands the value to a thread within the read budget |
| an extract | its entries are counted from the cursors and charged before any is read. All auctions together have at most 32,768 |
| a request that is refused before its end | its head stays charged until the client ends the stream |
| a request that is over | `Request` swaps it for a `Departed`, so the core's queues keep a few words of it |
| a shared listing or result that has left the cache | the connection that has left it unread for longest pays |

`Quota` now judges parties and not connections, as the manual always said, and counts a new claim as a second old. Before, a claim's age of zero let one huge reply close everyone else.

## What lost

| option | why not |
| --- | --- |
| each route declares its largest reply, and reserves that | the list of auctions can be 11 MB and is nearly always under 20 KB, so six honest readers would fill the least budget. And a declaration can be wrong, which is the bug again |
| a type for "at most 512 entries" in the core's interface | nothing in the core needed the bound but the line that threw. That line is gone, and the port refuses |
| status 413 for a large extract | clients would try each validator in turn. They already read by pages when an extract leaves an auction out |
| charging every address five times, for Vert.x's copies | `HeldRequestsTest` rightly failed: only the query has so many |
| a larger fixed charge for each request | 40,000 honest readers of a result would pass the least budget |

## What it costs

A bid's request decodes its query up to five times and not once, counts its parameters, and registers one more step on its charge. Its body takes the budget's lock once, as before, and its answer is encoded as before. None of this was timed.
A JSON reply is serialised twice, first to count it. A reply over 32 KiB waits for one more thread.

## A wrong guess

`HostileClientsTest` with seed 2 filled its heap three times, each soon after a flood of half-sent HTTP/2 requests. The guess was that `Quota.take` lets new heads in while displaced connections wait to close.
It was not that: a dropped connection is decoded no further. Live histograms between rounds showed that the streams never went away, and a heap dump showed [what held them](bugs/hung-up-requests-stay-for-good.md).
The same search found that a request with a header of 7 KB took about 20 KB and was charged 12, so headers are charged twice their text.

## Still uncharged

The value that a reader's thread builds before it encodes, such as a run of blocks or pages. Each of about a dozen threads holds one at a time. The caches of encoded listings and results hold eight of each.

## What all of 7.0.0's checks cost

3b236a9b and 5da10719 ran in turn on one machine of 32 cores without AVX-512.

| `benchmarks/whole-day.sh --scale 0.15 --seconds 25 --validators 7 --seed 4117` | 6.0.0 | 7.0.0 |
| --- | --- | --- |
| CPU per bid, µs | 662; 655 | 694; 648; 660 |
| rush wait, ms | 227; 224 | 233; 255; 234 |
| time to results, ms | 501; 472 | 458; 452; 472 |
| missed bids | 0; 0 | 0; 0; 0 |
| stolen processor time, s | 23; 19 | 42; 30; 19 |

6.0.0's first run reached the benchmark's limit of 120 s, where the others took 115 to 117, and gave no figures. The rush wait was higher in all three of 7.0.0's runs, by 6 to 31 ms.

| `benchmarks/book-speed.sh 7000 3 3`, each run's median in ms | 6.0.0 | 7.0.0 |
| --- | --- | --- |
| a cold `bid place` | 782; 750; 757 | 860; 851; 783 |
| a book from Java | 1,659; 1,035; 993 | 1,053; 1,075; 1,026 |
| a book from the command line | 2,919; 3,627; 3,767 | 3,493; 3,628; 3,511 |
| Python's `set_book` | 943; 1,025; 899 | 939; 1,032; 958 |
| Python's put of one row | 42; 40; 46 | 46; 38; 32 |
| stolen processor time, s | 95; 6; 5 | 26; 30; 9 |

A cold command may be up to a tenth slower. A change by reference, which now states its lot's other bids again, was not timed.
