# Checking a day where its data is

## Problem

The tenfold day has 15 million bids on 100 load hosts. Its history and revealed set are several gigabytes of CSV, and
the machines can send back only 64 MB in all. Every answer must still be checked.

## Options

| option | result |
| --- | --- |
| Gather the record and check it on one machine | Far too much to send. The check itself is feasible: 15 million synthetic rows took 42 s on one thread, in a 10 GB heap, on a shared machine |
| Slice by lot | Not built. A status depends on the account's other bids, so every slice would need every account's rows |
| Slice by account, and send each slice's best bid for every lot | Not built. Up to 20,000 lots times 100 hosts at about 100 bytes is 200 MB |
| Slice by account, and send only the bids that reach the published price | Chosen |

Funds, statuses and balances depend on one account alone. Only the winner needs other slices, and the published result
is a claim that each slice can try to beat. A slice reports its best valid bid on a lot only if that is at least the
published price, or the reserve of an unsold lot. In a right day those are the winners and their ties. The merge takes
the best report for each lot and requires it to be the published winner, and requires as many of those as there are
sales, which catches a sale to a bid that no slice found valid. Waits travel as histograms, one for each second, because
percentiles cannot be added. Three slices of a 4,500-bid day came to 24 KB each, nearly all of it the waits.

Accounts are lined up by shard before they are cut into slices, so a load host reads one or two shards' rows and not
all forty. A local rehearsal is the same code with one slice.

## What it costs

"Answered before the other was sent, so ranks first" is checked exactly only inside a slice. Two hosts' clocks differ
by more than the gaps that matter, so across slices the check is that each stamp lies inside its own bid's wait, give or
take the clock slack.

## A schedule that left the fault model

`replace_disks` empties disks by the clock and does not wait for a refill. Squeezed into a 24 s day, it emptied seven
disks in 16 s on an overloaded machine, and the cluster never served again: validators went on saying that they were
catching up. Seven validators with a quorum of five tolerate two empty disks at a time, and restarts on that machine
took longer than the 2.7 s between wipes. The checker does not know when a refill ends, so it reported broken progress.
At the standard times, the same schedule passed on seven validators with no bid missed.
