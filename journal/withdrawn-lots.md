# Taking lots out of an open auction

**The problem.** When one border tripped, the exchange could only cancel the auction. Every trader on every other border then had to place its bids again.

| question | options | choice |
| --- | --- | --- |
| How is a lot taken out? | A new listing without it has a new id, and every bid is sealed to the old one. An order that marks the lot leaves the id alone | The order. It shares the deadline and the holding of [a suspension](bars.md), since it too could be used to choose with a result in hand |
| Can it come back? | A bid that was void and is live again may by then have lost its funds, and its trader could not change it meanwhile | No. A postponement can list the lot again, and the old bids on it stay void |
| What of the deposits? | The tally could ignore them while validators go on holding them. A trader could then not move the money to another border, which is just what it wants to do | The book frees them, in one pass over its lines for each order |
| How does a trader learn of it? | Reading the auction before each command would add a question to 2q-n validators, in the rush. The whole list in each account's answer could be 200 KB | That answer has the number of withdrawn lots, and the client reads the auction only when it has grown |
| Are the bids kept secret? | A key link leads through a trader's bids on all lots, so whoever opens the others has these keys too | No, and the manual says so. They get no amount in the rows |

The ledger keeps the list after the auction has ended, because a trader on a new machine must know which bids of a cancelled listing are not to be placed again. Hence the limit of 500,000 in an epoch.

## The day's rows

An account's charge on a divisible lot is rounded once, but a biller adds up a column. Rounding each row by itself is off by a cent as soon as an account wins 31 MW and 30 MW for a quarter of an hour at 5.01.
Putting the whole charge on the first row adds up, but tells nothing about the others. So each row has what it adds to the running charge.

A bid's file and a lot's file both have a `quantity`. Traders make the first from an export of the second, and would then bid for the whole offer without noticing. So exports say `offered_mw`.

## How many divisible lots

Timing a file of 50,000 lots with borders and delivery times left one of four validators behind for good. The order was under the API's 16 MiB, but decoded it was over the 36 MiB that a peer's message may take,
so only validators that had it from the exchange could log it. I guessed that half as many lots would do. The listing then takes 27 MB, but the result takes 49 MB with 64 shards, since it has each shard's part at the margin.
So such an auction has at most 18,000 lots, which is 187 borders in quarters of an hour. `HeavyFramesTest` holds both against the limit.
The ledger later bounded lots times shards, which made room for 28,000. At 30,000 the result is 37.3 MB, and has no slack left. More would need a listing and a result in several messages.

On three shared cores that also ran the four validators, in one run each, `exchange list` took 2.4 s for 10 lots and 9.0 s for 18,000. `exchange rows` took 1.1 s for 1,921 rows and 3.7 s for 100,000.
