# Getting out of an outage

## The problem

In `hung_links` there is no quorum from 10 s to 8 s before the close. On 21 separate machines the links were back 160 ms after the partition ended,
and the cluster still never recovered: 47,694 bids were missed, and the median wait stayed over 1 s until the close.

Every client was left with a bid or two. Each bid ran round its validators, dialled more, and sent copies at least once a second. The machines' tunnels
were full, so ticks were slow, so new bids were late and did the same. My wrong guess made it worse. An earlier policy had missed 4 bids with a wait of 8 s, and
I blamed its long pauses and asked for them to be capped at 1 s.

## How it was reproduced

`ClientPolicyTest` recovered within 2 s, because its ticks did not wait behind clients' packets. `Rush.shareNetwork` now charges each packet 20 µs, and delays ticks by the
backlog. With that, the cluster never recovered, and each bid made six or seven requests.

## The options

| option | why not, or why |
| --- | --- |
| validators hold bids through the outage, and refuse nothing | a client then copies its bid to eight of them, and all eight would propose it when the quorum returns. Not built |
| a budget of retries for each client | a client for many accounts needs thousands at once when validators vanish. Not built |
| **a client that has seen an outage paces all its bids** | chosen (`Outage`). New bids must be paced too, or their first copies keep the ticks slow |

An outage is a bid that has waited 430 ms, which is past what dead or dishonest validators can cause, or one that six have turned away.
In the model the result hardly depended on these numbers. With 380 to 580 ms, five or six refusals, one try in four or eight to a new validator, and gaps of up to 1 or 2 s, no bid
was missed. At 26 µs for a packet, 1,892 of 3,900 were, so a cluster with little headroom still does not recover in time.

| whole day with `hung_links`, one run each | missed, to 1 s before the close | longest second's wait | the last second: median, 99.9% | results |
| --- | --- | --- | --- | --- |
| HTTP/2, and the earlier policy (9a9d915) | 4 | 8,098 ms | 170, 956 ms | 7.1 s |
| frames, and pauses of at most 1 s | 47,694 | 10,134 ms | 1,091, 1,717 ms | 5.5 s |
| the same with `Outage` | 0 | 7,291 ms | 115, 159 ms | 3.8 s |

That run ended an outage only at a receipt within 145 ms. It now ends at one within 290, which the model shows no worse, since with seven validators gone few are quicker.

## What is left open

- Bids from the outage still wait up to 7 s, though it lasts 2. Sending all of a client's waiting bids in one request would shorten that.
- Tries get closer together as the close nears. An outage that ends in the last 2 or 3 s may therefore not drain.
