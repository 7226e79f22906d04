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
