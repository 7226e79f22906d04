# The last outside check of 4.0.0

A third model that wrote none of the product repeated [the outside check](promise-check-4.md), whose entry has the method and the list of promises.
**No day lost a bid, gave a wrong result or showed an amount early. It measured one small leak and found one small hole in allowances. Both are mended.**

## What the checker lacked

| promise | new check |
| --- | --- |
| deposits stay held without a quorum | past the close, each process that is up shows the busiest account's funds untouched, and some of them held |
| one auction's opening gives nothing of another | the traffic between two closes has no key, plain share or blind of the later auction |
| yesterday's results give nothing of today's | each link that the trader's commands made carries a key from its own auction's cut and account. Yesterday's exports were already searched for today's keys |
| a deposit does not follow from an amount | the commands' entries all have the standard deposit, or none |
| a confidential proof shows only the trader's own rows | it has one salt for each of them, no page number or size, and 64 sorted leaves |

## The days

Each had three auctions on real processes, with lines, links, sets at the close, a revocation, a suspension, a credit limit and a confidential result.

| cluster | faults, one set for each day | outcome |
| --- | --- | --- |
| 4 validators and 2 shards, with all traffic recorded | none, and a split at the close | held. No secret of 3,985 entries showed before the close, nor of 1,636 refused, late or uncommitted ones after it |
| 4 validators and 2 shards | an emptied disk, a cut-off, a smuggling liar, and pauses | two days passed an allowance by one bid. All else held |
| 4 validators, with the new checks | two kinds of liar, all killed after the close, and random faults | held |
| the same, with all traffic recorded | none, a split at the close, and none again | no secret of 11,350 entries showed before the close, nor of 4,194 after it. One day passed an allowance by one bid |
| two clusters and a build at once, on four cores | none, and a lost quorum | both days failed, since no entry got a receipt. Their results were right |

The last row was my mistake in sharing the cores. Twelve cold processes mostly answered `busy` or `pending`, and the search for secrets had too little to find its controls.
These clusters are small: the coalition that sees everything is 2 validators of 4, not 13 of 21. The search finds values, and makes no study of message sizes or timing.

## Findings

**A confidential proof showed a little of the rows' order.** A page's 64 leaves were sorted by one byte, and ties kept the rows' order. In 200,000 random draws, a trader's leaf tied with another
in 22% of pages, which told it 0.07 of the 6 bits of its place on average. It told nothing of an amount. Leaves are now sorted by 7 bytes, which fit one `long` with the row's number.
A tie is then about one page in 2^45. `ConfidentialRowsTest` now demands the whole order, and failed before. The cost was not timed.

**A new bid could pass a used-up allowance.** Changes may go on to twice the allowance. A line counted as having a bid if any member of an uncommitted set waited on it, even a withdrawal.
Under a credit limit no bid adds a deposit, so a first bid on such a line passed as a change. Only a waiting bid counts now. `BookTest` has the case, and failed before. All these days ran before that fix.

## The result at 30.6 s

That day of the second check broke no promise. The 30 s run from the close or from the quorum's return, and its entry records 10 s from the return.
The checker is stricter than the promise under random faults, and I left it so. Here those took 11.9 s from the close, and a lost quorum took at most 4.8 s from its return.
