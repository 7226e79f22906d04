# Room: one limit for a shard, shared out between validators and accounts

The last section has the present rule. The others are the rules that it replaced.

## The problem

On 1.2.0, six accounts with no money each sent 199,680 bids with no deposit to each of 7 validators. Every copy went into a
lane and counted against nothing but a limit of 8 million entries, which no machine in the manual could hold. At 6.8 million
all seven ran out of memory, and again after each restart.

## What an entry costs

Measured by class histograms after a full collection, on 3 local validators with `-Xmx2860m` and 4 processors each. The day
had 3.45 million distinct bids from 92,000 accounts.

| | |
| --- | --- |
| live heap 2 s before the close, and 5 s after it | 2,382 and 2,268 MiB |
| for each entry | about 700 bytes: 470 in byte arrays, of which 326 are the entry, and 190 in tables of slots and leaves |
| for each batch, summed by class on a day of lone bids | about 550 bytes, so a batch counts as one entry |
| peak resident memory | 3,341 MB |
| results, with one of the three killed 300 ms after the close, on a busy machine | 11.7 s |
| that validator, started again on the same heap | voted 8 s after it was up, and held everything 69 s after |

So the limit is 3.6 million, and a process needs 750 bytes of heap for each and 200 MiB to work in. That is 2,800 MiB, and the default heap went from
65% to 75% of the machine. A process with less takes less: it scales every validator's part down to its own heap. It must still
fetch what a quorum has certified without it, so `doctor` warns of it.

The first rule for small heaps was 800 bytes an entry past 40 MiB, which fitted the large measurement. With `-Xmx400m` all four
validators ran out of memory near 430,000 entries: work in progress takes over 100 MiB whatever the heap.

The first limit was 2.8 million. That left 14 validators 1.8 million, less an eighth for small bidders, and a standard day needs
1.6 million. A real day needs 2.2 million, if each of its first 300,000 bids has a batch to itself and another for the record.

Keeping entries on disk once their shares are made would nearly halve the cost, and was not built. The opening, the tally and
the search for copies all read them in place. Shorter keys in the `Book` would save 3%.

With the present rule, two days sent more than the limit, and every validator was killed 150 ms after the close and started
again. None ran out of memory. Four with `-Xmx400m` had results 10 s after they were back. Three with `-Xmx2800m`
peaked at 3,287 MB and had them 46 s after they were started, which breaks the promised 30 s. Their machine had several times more work
than cores, and only 1.86 million of 3.6 million bids got a receipt. How much room their copies took was not counted. The batches
took 18 s to check again, since nobody was left to vouch for them.

## Between validators: equal parts

A shared pool would need agreement on who took it, and would gain nothing. Six liars and seven dead validators take away about
the same, so the rest need two thirds of the limit to be enough either way. All unsettled auctions share the one limit, because
they share the heap.

## Between accounts

Each validator counts only what it proposes itself. An account then pays for its own copies and never for a liar's.

| rule tried | what went wrong |
| --- | --- |
| an equal part for each account | 90 bids each. The busiest honest account sends 75,000 |
| a part by its share of the funds, 16 times over (commit 1092542) | one rich account could take seven eighths of every lane with no deposit, and it shrank everyone else's share. A lone bid was charged 1 and cost 3 |
| **a small part for all, a pool for those who put down deposits, and a small pool for anyone with funds** | chosen |

The second pool goes by the deposits that an account holds for each entry, against the median account's funds. Idle money buys
nothing there, and a hundred accounts cannot move the median. `RoomTest` counts whole days through 21 validators' rooms. After a
hundred greedy accounts with no deposit have taken all that they can, a standard day loses no bid, even with six lanes full.

On 7 local validators with `-Xmx500m`, which is room for 603,000, two liars filled their lanes and six accounts with one cent
each sent 200,000 bids to every validator, beside a tenth of a standard day. The greedy got 45,791 bids in, no honest bid was missed,
and results took 11.7 s on a machine with twice as much work as cores.

## A hundred accounts with real deposits

The large traders' room was half of a shard, first come first served, so a hundred accounts with the least real deposit took it all. It is now a
quarter, and its price rises as it fills. These are `RoomTest`'s standard days, after a hundred accounts with a thousand times the honest deposit:

| large, unreserved, own part | bids lost | least busy trader that lost one | the same with six lanes full | lost with 14 up and lone bids, and nobody greedy |
| --- | --- | --- | --- | --- |
| 1/2, 1/8, 1/500 (before) | 855,000 | the last of 40,000 | the last | 0 |
| 1/4, 1/8, 1/500 | 305,000 | 106th | the last | 0 |
| **1/4, 1/12, 1/500** | 290,000 | 80th | 701st | 0 |
| 1/4, 1/16, 1/500 | 283,000 | 74th | 311th | 5,720 |
| 1/8, 1/16, 1/200 | 204,000 | 37th | the last | 36,276 |

One account may now take two thirds of what it leaves there. With as much as it leaves, its copies alone cost a standard day 12,827 bids.
With an eighth of the honest deposit they cost 57,000 bids. Room reserved by funds was not built: a client uses few validators, so most of each
reservation would lie unused.

The traders' benchmark then lost 3,500 withdrawals in a shard that was half empty. Its nine accounts were all large, so none passed a 200th of the
median's funds, and an account that withdraws holds less and less. The least deposit now falls with the number of accounts, and a withdrawal goes by what it frees.

## An account's 200,000

Near the limit each validator took an equal part of what was left every 500 ms. But the count comes from checked batches, and checking can be seconds
behind, so the same part was given again and again. A validator now takes a new part only once it has counted what the others admitted beside its last one.

## Six full lanes on separate machines

With six greedy accounts and six full lanes, whole days missed 375, 223 and 1,785 bids. The first guess was that the busiest traders ran out of room, since
the busiest load hosts missed most. A trace showed 147 accounts whose few connections all led to full validators. A busy connection ranked above a new
one, so they asked only those until the close. A client that is cornered like that now dials another validator.

The next run (a722e7bd) still missed 562 bids. Its last safe moment was 2.9 s before the close, and a model of the rooms on a real workload used up the large
traders' room at 3 s, with a third of each lane still free. I took that for the cause, and built the rule below.

| remedy | the standard day on 15 lanes | a hundred rich accounts, on 15 lanes |
| --- | --- | --- |
| a third of a lane for large traders, not a quarter | fits in that model | cost the smallest traders bids |
| in the last 10 s, large traders take what is free above a fifth | 302 `BUSY` answers in `RoomTest` | the same harm, since they then took the other rooms from that fifth |
| the same, using up the other rooms first (chosen) | no `BUSY`, against 144,761 without it | cost only the busiest |

The second row's test had 420,000 bids in the last 10 s, which was my guess. The third has 330,000, as a standard day does.

The match was chance. The last safe moment looks only at the last 3 s, and with the rule the day missed 658. All of those were on the seven load machines
that had reached their limit of 20,000 open files: greedy accounts count as many bids when accounts are divided, so the other slices get up to 5,000 clients, which then cannot dial.
A second reader confirmed that, and noted that 22 of the earlier 562 were on a machine just below its limit.

With 42 load processes and a new seed, the day missed 4 bids, with a rush wait of 590 ms and results in 11.7 s. Those 4 were not traced. A cornered client dials only once its
bid has been turned away six times and it has begun to pace itself, which takes seconds. The rule stays, for what it does in `RoomTest`.

Results took 12 to 16 s. The liars record nothing, so their million entries get all their share work after the close. A limit on unrecorded entries
was not built, because liars could as well fill their lanes in the last seconds.

## One rule

By 3.0.0 there were eight kinds of room, and three faults remained. A hundred accounts with refundable deposits shut out the large traders. A shard that was
over 47% full could not take every withdrawal. An account with no room heard `busy` until the close. Deposits could not stay the price either, since an
auction under a credit limit has none.

Now a validator keeps a 14th of each allowance that the exchange sets, and a 14th of a withdrawal for each bid. The rest is common.

| tried or weighed | what went wrong |
| --- | --- |
| keep room for the default allowance too | 40,000 times 75,000 fits no shard. Only the exchange can tell a large trader from a greedy one |
| withdrawals inside the old limit | a standard day and its withdrawals need 3.3 million, and 14 lanes had 2.4. So the rule needed [flat storage](flat-storage.md) |
| a twelfth of the free common room for each account | the busiest trader was sent elsewhere with 7 down. And I had tested only greedy accounts that come together: a hundred in turn would leave 0.03% |
| **a sixth, and only a 500th of the lanes' last ninth** | chosen |
| keep exactly a 14th | the batches came out of it: 259 withdrawals and 26,593 allowed bids were lost in `RoomTest`. Batches now have a margin and a spare room |
| an exact allowance | 21 validators that each see the same remainder may each take a 21st of it in a round. A file that just fits would take many rounds |

So the allowance is a floor and not an exact ceiling. On real processes an allowance of 45,000 let 49,496 bids in, because a file of 10,000 was in flight. What
protects other accounts is the room, which each validator counts alone and exactly.

Repeated files of 10,000 rows used to stop getting receipts near 30,000 entries. I did not trace that on the old code. Its arithmetic gives an account about that much in a local cluster's
small heaps, and then only `busy`. With 256 MB heaps the fourth file now ends after 39,310 bids with a message that names the allowance.

With 3 validators of 256 MB, 400 accounts placed 369,108 bids before they were refused. One validator was killed, and all 369,108 were withdrawn.

### The default

The first form of this rule left each account about 15 bids after a hundred greedy ones, unless the exchange had set allowances. 3.0.0 had lost no bid to
greedy accounts that put down no deposits.

No rule without deposits can do that against every hundred. A hundred accounts with the busiest trader's funds can each send its 75,000 bids before it
begins, and nothing tells them from it. Those 7.5 million and the day's 1.9 million, with batches, are more than a shard holds, even with no copies and
nobody down. So the rule now limits what large accounts have together, and goes by funds past a quarter of the lanes. These are `RoomTest`'s standard days:

| a hundred greedy accounts | 3.0.0 | now |
| --- | --- | --- |
| with no funds, or one cent | no bid lost | no bid lost, nor with five times the median's funds |
| rich, with large deposits | 290,000 lost, down to the 80th busiest trader, or the 701st with six lanes full | 230,000, down to the 32nd, or the 62nd |
| rich, with small deposits or none | no bid lost | the same as with large ones |

The last row is worse. But deposits come back, so those accounts could always have chosen the row above.

### A portion for every account

That form gave the large accounts their three fifths first come first served, so whoever came later was left with the small accounts' 500th. The same three fifths are now
a hundred portions and a pool. These are `RoomTest`'s standard days after a hundred accounts with any funds. With portions it makes no difference whether they come together or in turn.

| portion, pool | bids lost; traders that lost any; the busiest gets | the same with six lanes full | 25 honest desks with no allowance get |
| --- | --- | --- | --- |
| none, 60% (before) | 230,000; 32; 4,410 | 275,000; 62; 3,118 | 5.0 million |
| 1/200, 25% | 159,000; 91; 29,879 | 352,000; all; 21,346 | 3.3 million |
| 1/250, 20% | 67,000; 3; 23,868 | 96,000; 13; 17,038 | 2.7 million |
| **1/280, 25%** | 75,000; 3; 21,500 | 108,000; 17; 15,100 | 3.0 million |

The last column is the price: room that is held back for latecomers lies idle. In the third row six rich accounts could empty the pool, and so cost bids that they had not before.
The end of the pool is therefore closed to accounts with many portions, and more of it to those without funds.
With six lanes full and six poor greedy accounts, a day still loses nothing, but sends bids on to another validator 78,000 times in place of 38,000.
An account also gets its first 16 entries at each validator in every auction, whatever it has in others.

Books of 10,000 rows had met `no_room` inside the default allowance on a small cluster. In the model the cause is the sixth, which is 132,000 entries with heaps of 512 MB. With the pool to hold
the greedy back, it is now a third. Smaller heaps, such as those of `cluster up`, still stop short of 200,000 unless an allowance is set.

No choice loses nothing. 101 portions of 75,000 and the rest of the day are 9.5 million with every validator up, and a shard holds 9. A limit near 14 million would do, and
would put the 30 s for results at risk. Two other ways were weighed and not built. Room that is released only near the close would pass the test, whose greedy accounts come first,
and would not stop those that wait. Room kept by what an account used on earlier days does nothing on the first day, and by the second the greedy have a history too.

### What liars can leave for the close

With the larger limit, six liars' lanes held 2.57 million entries where they had held 1.03. They need record none, so the opening sees none before the cut, and `busy` does
not count them. Putting the limit back would have lost the room for withdrawals. So a voter counts each owner's entries, less those that have their shares or need
none, and votes for no more past that owner's part of the old limit. Withdrawals count until they are checked.

The vote waits, and the batch is still stored. Otherwise a process that refills could not fetch the batches that it may have voted for.
Entries that liars record in time can still fill their whole part. Those get their shares before the close, but must be unblinded and tallied after it.

### A lower price

The one rule had dropped 3.0.0's promise that an account with no room or allowance left can lower its prices. A lower price is a whole bid, which needs shares and
which peers count against the limit, so it cannot use the withdrawals' room. And prices are sealed, so a validator sees only a *change*: a bid that replaces one, with no greater deposit.

| tried or weighed | what came of it |
| --- | --- |
| keep room for a change of every bid | not built: it halves the shard |
| count an account's changes apart, within a 16th of the lanes, and keep nothing | a trader with no room lowered 75,000 bids with 7 down, or 10,000 one by one. I had expected a full shard to have some common room left, but it took no change |
| **the same, and new bids leave a 64th** | a full shard takes over 135,000 changes, and then every withdrawal |

A hundred rich accounts that also change all they may take a 16th more. A standard day then loses 75,672 bids, as before, but with six lanes full 147,125 in place of 108,000.

An account without room used to be refused before any check of its entries. That now depends on whether the line has a bid, which a forger must not learn. Checking everything would let
greedy accounts spend the cores. So the early refusal goes only to the connection that last had a sound entry of that account refused.

### What is not solved

- Those hundred leave another account about 3,500 changes.
- With six lanes full, six poor greedy accounts still send the busiest traders to further validators. By arithmetic, accounts without funds would have to be held to about 5% of the lanes, and that
  would do the same to the busiest trader of a day on which all have equal funds.
- With no allowance set, a hundred rich and greedy accounts cost the busiest traders bids.
- A lone withdrawal takes seven times the room of one in a file. Once the spare room is used, an account that withdraws one by one can run out of its kept room.
- Kept room lies idle at the validators that a client does not use. Allowances for every account on a very full day make clients roam.
- Bids that reach different validators within a moment can pass an allowance.

### Why it is still not one pool

6.0.0 was to reduce this to an allowance, a kept withdrawal and one common pool, and so close the known issues. That was built (cda50165, half as long) and reverted.
An account may have a part of the free pool while its funds back it, and a 500th otherwise. These are `RoomTest`'s 42 cases, of which today's rule fails the 4 marked ones:

| the part | cases that now fail | marked ones that now pass | for example |
| --- | --- | --- | --- |
| a sixth | 20 | 2: changes after greedy ones, and nobody sent elsewhere | a hundred rich accounts cost even the smallest traders bids, and a trader that has used its room can lower no price |
| a 40th | 25 | 1: changes after greedy ones | with nobody greedy and 7 down, a day whose early bids come alone loses 55,269 |
| a 140th | 30 | none | with nobody greedy and 7 down, a standard day loses 63,370 bids |

None closes the issues of the rich hundred or of lone withdrawals, and all lose the empty book as a last resort. Each of the other places is held by a test of something that traders now have.

| rule | what it would cost |
| --- | --- |
| an account may have a 40th of what is free | a hundred that come in turn leave 8% of the shard, and a standard day needs 21% |
| a fixed 140th for each account | a hundred leave room for the day, but the busiest trader gets about 43,000 of its 75,000 bids with nobody greedy at all |
| no part for funds | accounts with no money could then cost the busiest traders bids, which they cannot now |
| changes in the same pool as bids | an account that has used its part could no longer lower a price |
| lone withdrawals wait for each other, by the time that is left | no withdrawal would be refused, but one could wait over a minute on the day before the close |

[The limits](limits-of-admission.md#room) follow from a shard's size, so no rule of sharing removes them. Two things might: batches' headers off the heap, and allowances that follow each account's last auction by default.
The second was weighed again. What a hundred greedy accounts took on one day would be kept for them on the next, so one attack would cost two days.
