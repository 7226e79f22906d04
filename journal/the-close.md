# The close

The aim was results 1 s after the close on 21 four-core machines 20 ms apart, 1.5 s with seven gone, and every trader's verified awards 1 s later.
The results miss those times. The close is bound by arithmetic, and most of that cannot be done earlier.

## What the close costs

A head is a bid that nothing links to, so that it needs shares. Each account's last bid is one, and 45,000 of a standard day's come in its last 5 s.

| µs of one core | AVX2 | AVX-512 |
| --- | --- | --- |
| check a head's ciphertext | 13 | 7 |
| make its share, at 14 validators of 21 | 15 | 7 to 9 |
| fold it | 5 | 2.6 |
| combine it, at one validator | 38 | 19 |
| take its key, at one validator | 15 | 8.6 |
| check a key that another took | 6 | 3.6 |

These are the best of repeated passes over chunks of 1,024 on a shared machine. The field kernel takes about 10 cycles for a product, which is what its instructions allow.
On separate machines with AVX2, the close took 10.5 core-seconds a validator, about half of it for shares that were still owed. Only 0.3 to 0.55 of a core had been spare before the close, and 0.2 to 0.5 was idle after it.
That was a bare day, with results in 3.5 s. A second would need about three times the cores, or less than one head for each account.

On a real day with AVX-512 the results took 4.0 s, and the last shares were held at 3.3 s. The workers got only 1.2 of the four cores meanwhile.
The kernel and its tunnel took 1.1, the core thread 0.27, the compilers 0.24 and the traders' requests about 0.4.

## Shares nearer to the close

A share is wasted if a later bid links to its head, so chunks wait. The old rule had them wait for 80% of the time until 5 s before the close. A chunk then waited for that or for 30% of the time until 1 s before it, whichever is longer.
A validator begins on the chunks that it will be asked for, an opener tries at most two quorums for a chunk while the auction closes, and share work goes on when validators are gone.

The rule was chosen by replaying the standard day's arrivals against a queue, with each chunk's fixed cost counted as 60 heads. Each cell has the shares made and those left at the close, in thousands.

| capacity for shares | 0.5 | 1 | 1.5 | 3 |
| --- | --- | --- | --- | --- |
| the old rule | 175, 43.0 | 184, 34.7 | 185, 32.0 | 185, 31.0 |
| 70% of the time until 2 s before | 121, 52.4 | 129, 37.8 | 139, 27.9 | 168, 17.1 |
| chosen | 134, 45.0 | 151, 31.8 | 160, 25.7 | 170, 17.4 |

The second row was tried first. It is worse than the old rule on machines with less than a core to spare, and the chosen one is still slightly worse on the fullest.

### The morning's shares, by 12 s before the close

Under that rule every chunk from 15 to 7 s before the close fell due between 7 and 5 s before it, just as the cores filled. The 80% now count until 12 s before the close, on every machine, and the rule that moved this for slow ones is gone.
`CloseSpeed` played the last 35 s of three real days with each rule, with `-XX:UseAVX=2 -Dslowness=2 -Dreceipt=250`, on a busy host.

| at the median validator | until 5 s before | until 12 s before |
| --- | --- | --- |
| shares made before the close, thousands | 49.2, 43.1, 47.9 | 63.9, 56.8, 61.6 |
| shares made after it | 43.7, 39.7, 39.6 | 38.5, 39.8, 36.1 |
| results, ms | 4,419, 3,852, 4,141 | 3,785, 3,929, 3,846 |

So it saves about 7% after the close, and one of the three pairs showed nothing. I had expected 30%. The price is 10 to 17% more shares in all, made while cores are idle.
With seven gone and one survivor at a third of the speed, it gained nothing: 5,441 and 6,074 ms before, and 6,187 and 5,957 after. A third pair was lost to a fault in the benchmark.

## The real day's heads

Replaying a real day's 1.5 million rows gives these heads. Cold commands send no links, and have 30,000 of them, but only 2,700 in the last 3 s.

| receipts take | in all | the last 10 s | 5 s | 3 s | 1 s |
| --- | --- | --- | --- | --- | --- |
| no time | 68,000 | 39,800 | 33,100 | 27,500 | 15,700 |
| 130 ms | 114,000 | 53,400 | 45,500 | 38,600 | 23,600 |
| 400 ms | 132,000 | 69,300 | 60,200 | 52,100 | 33,600 |
| 130 ms, if a bid could carry two links | 103,000 | 46,100 | 39,400 | 33,700 | 21,300 |

26,000 accounts bid in the last 3 s, and a bid can link only to one that has its receipt. So **about 57,000 heads are combined after the close** where the last seconds leave 0.4 of a core, and 40,000 on the quickest machines.
In a replay against a queue, none of 20 other rules for the wait left over 3% fewer than the present kind. Little is done twice: of the heads combined after the close, a member makes a share for about two in three, which is its part.

A flight recording of `CloseSpeed` around the close, with AVX2, divides the processor time as follows. It had 415,000 entries, so a whole day has 3.6 times as much of the last two rows.

| step | who does it | % |
| --- | --- | --- |
| check the heads' ciphertexts | 14 | 23 |
| multiply them by the key share | 14 | 22 |
| fold and confirm | 14 | 14, of which 2 decode u a second time |
| combine | 1 | 5 |
| verify the combination | 21 | 4 |
| compute the keys, and check them | 1 and 6 | 3 and 7 |
| follow the links | 21 | 3 |
| rank, hash and fill the rows | 21 | 8 |

**The roofline.** With AVX2, 57,000 heads at the first table's costs take each of 21 validators 1.4 core-seconds, and each of 14 takes 2.0. Keys add 0.3 or 0.4, and links and rows about 1.2.
On three cores, after a cut at 0.3 or 0.5 s of which the shares can use about half, and with 0.2 s of trips, that is about 1.3 s calm and 1.7 s with seven gone. The separate machines with AVX2 took about twice as long for each step.
So the targets need fewer heads or quicker cores, and no schedule reaches them there.

## The slowest survivor

With seven gone, every chunk needs all 14. Two real days with AVX-512 at 6bd8f80c had their shares combined after 2.9 and 2.6 s, and I had taken that for everyone's arithmetic. The threads' samples showed otherwise.
Most survivors had 2 to 3 idle cores from about 1.7 s on. One had lost 1 to 1.5 cores to other tenants, and these were its threads 1.5 to 1.8 s after the second day's close:

| threads | niceness | cores that they got | threads waiting for one |
| --- | --- | --- | --- |
| shares | 3 | 0.74 | 2.8 |
| hashing the rows | 10 | 1.06 | 2.3 |

Niceness orders the threads on one core. The likely cause is that the kernel balances by weight, and so gathers the light ones on a core of their own.
Until the shard is held, rows are now hashed only on cores that `SpareCores` finds idle. A validator that its peers have lately named as lagging also puts off the ranking, and at first put off both until it had the amounts. The result needs only 11 validators' rows.

**No run has shown that this brings the result sooner.** `LOOPS=3 WARM=25 benchmarks/slow-survivor.sh --scale 0.5 --seconds 40 --seed 5713` ran three times without the two changes (01fddf13, 04dc35e3) and with them, in turn, on 32 cores.

| ms after the close | without | with |
| --- | --- | --- |
| the shares are combined | 2,437, 3,701, 2,390 | 2,124, 3,132, 3,597 |
| the result is served | 3,262, 4,532, 3,054 | 3,157, 4,097, 4,708 |

The runs differ by more than the change could give, and two of each three missed bids once the loops began. The test was also badly chosen: of four validators the majority is all three survivors, so the result waits for the slow one's rows too, which then cost 0.1 to 0.45 s after the shares.
It stays on the strength of the threads' samples. Two real days on 21 machines with AVX2, at 04dc35e3, had results after 3.4 s calm and 6.6 s with seven silent. Earlier days on other such machines took 3.3, and 5.3 to 5.9.
Those two days had no one survivor for which the rest waited long, and every core was busy. With the rows waiting, three threads for shares left 0.1 to 0.6 of a core idle, so shares may now have every worker after the close. That was not timed by itself.

Those days had 174,000 heads, about 50,000 more than the replay, and where the rest come from is not traced. 56,000 and 68,000 were combined after the close, as the model had said.
With seven silent, the traders' connections and waits took about two of a survivor's cores for the first 2.2 s, and 1.3 when their polls were renewed at 4.4 s.

Asking again for a stale chunk's shares was counted once in `CloseSpeed`, with seven gone: 48,500 shares after the close with it and 55,300 without, and results after 2,135 and 2,242 ms.

On the starved machine of the earlier day the compilers took 0.6 core-seconds before the shares were combined, and the collector 0.3. At the others, the traders' waits for their awards took about 0.9 in the first 1.1 s.

### A laggard's rows, again

A day with three restarted survivors showed the price of that rule. The cold three had their amounts late, so the result needed all eleven warm ones. It came 0.85 s after the keys, and the last of the eleven took 0.67 s from its amounts to its rows.
A laggard now waits only until the shard is held, like any other, since its keys and its part as a witness can then be done elsewhere. That was not timed by itself, and may cost a day with just one laggard about 0.2 s.
A later such day, with other changes too, had its result 0.44 s after the keys, and 4.3 s after the close. Its shares took until 2.9 s, while the median survivor had 0.6 of a core idle.
The last two with their rows, and so the fullest, were restarted ones whose compilers took 0.8 to 0.9 of a core. No other validator can make their shares.

## A quorum that returns after the close

[Processes that wait](bugs/idle-while-waiting-for-a-quorum.md) now file their bids and make their shares. `LATE=1 benchmarks/restart.py` had four validators and 750,000 bids, killed 3 s before the close.
Two were started and left to go idle, and the seconds run from the launch of the third. The three shared eight cores of a busy host, and the builds ran in turn.

| seconds | d9aee186 | with the waiting work |
| --- | --- | --- |
| the third listens | 4.4, 3.7 | 4.2, 4.0 |
| the batches are checked | 11.0, 10.9 | 9.0, 8.5 |
| the shares are combined | 13.2, 13.1 | 10.7, 10.4 |
| the result | 15.9, 15.4 | 13.2, 12.6 |

**The target of 8 s is missed, and some of that gain is only the cores that the first two no longer take.** The last to start is needed for every chunk, and it files and shares from cold, as before.
Of its 35 core-seconds, the compilers took 17 and the start 3. Only shares made on others' word of the heads would spare it the filing.

On three cores, that validator made most of its shares on longs, 12 to 19 s after its launch: 3.9 core-seconds. The vector routines were still in the compiler's queue, which goes by how hot a method is.
Alone on its store and beside other work, a validator had the last of them compiled after 6.1, 5.4, 10.3 and 4.5 s. With a fiftieth of the usual calls that took 3.3, 3.6 and 4.0 s, and they ran no slower in twelve fresh JVMs of either width.
A twentieth was kept, to leave the profiles more calls. With it, seven starts of seven were warm when their metrics first answered, and two of three without it.

## The settlement

A settlement needs a quorum's word that their rows are on disk, so with seven gone it waits for the slowest survivor. Seconding that word would leave as few as five honest copies where there are eight now, so it was not built.
But the disks were 3% busy. Each 2 MB was encoded at the lowest priority, and only once the last had been synced. The next is now encoded during the sync, at the opening's priority.
On a calm day the encoding took 0.55 s of the second from the result to the rows on disk, so that is about the most that the overlap can give. It was not timed by itself.

## What is left of a calm close

A calm real day on 21 machines with AVX-512 had its result after 1.86 s. The cores had 0.2 idle until the keys were open, so there is no wait to take out. These are core-seconds of one validator, from the profiles of three and the threads' samples.

| work | seconds |
| --- | --- |
| the kernel and the tunnels, much of it for the traders' polls | 1.4 |
| the optimising compiler, though its niceness is 12 | 0.7 |
| the last shares, with their confirmations | 0.75 |
| sorting and hashing the rows, which mostly waits for memory | 0.63 |
| computing keys, and checking others' | 0.58 |
| following links | 0.41 |
| judging the funds, on one thread | 0.30 |

Half of the last row went to the accounts that could not pay for all that they had ever sent. Only those that lack funds for what stands are now sorted.
The day had 240,000 heads and withdrawals, and 38,000 heads were combined after the close. So 1.5 s needs a fifth less work, and the first two rows are where it is.
A key cannot go unchecked merely because its bid opens: a bidder and an opener together could then choose, after the release, whether that bid counts.

## Cheaper checks

- Each opener keeps one quorum, so its chunks have the same blinds, and their keys are checked together under short weights: 7.5 µs a head became 6.0 with AVX2. The quorums are spread with a stride. Neighbours on a circle piled up on the same validators when some were gone.
- Combinations that wait are verified in one product and one batch of signatures: 584 µs a chunk became 283, for eight at once with AVX2. Each is verified alone only if the batch fails.
- Releases are combined first, and verified one by one only if the blind is wrong.
- `Chain` follows the links of several sets in the lanes of a vector. `benchmarks/LinkSpeed.java` shows no gain on the standard day, where a validator takes about 440 ms either way and 190 of it is hashing. In `benchmarks/SetSpeed.java`, 210,000 rows of books take 48 ms instead of 54 with AVX2, and 32 instead of 48 with AVX-512, at best of 30 passes. A whole day of books has not been measured.

`CloseSpeed` on a quiet machine with AVX2 gave these times to results in three runs each. The later build also has the [flat table](one-table.md), and lacks the batched combinations.

| ms | 574fb95d | a build from shortly before 2fddf6a1 |
| --- | --- | --- |
| calm | 2,387, 2,133, 2,000 | 2,395, 1,932, 1,893 |
| seven gone | 3,951, 3,295, 3,325 | 3,165, 2,474, 2,606 |

A sum now keeps its saved points in the field's own form (d2a7e18f). Converting them was about 3% of the recording's samples. The gain was too small to time on a busy host.

## Seconding

The result waited for the 14th fastest validator. Now one that has 11 validators' signatures on the same roots signs them too, since at least four of those are honest even with seven liars.
It rebuilds the statement from the roots, so it cannot be led to sign anything else. Settlement still waits for 14 that have worked the result out.

## One proof for a late bid

A late bid used to need seven validators' word, so its client dialled most of the cluster just as the opening began. One validator now gives [a proof](../docs/wire-format.md) that the cut lacks the bid.
On separate machines, connections accepted after the close fell from 417 a second to 8 at each validator, and segments from 30,000 to 9,000. The TypeScript client does not ask for the proof.

## An account's awards

Validators sign the root of a tree of winners beside the result, and `Trader.awards` takes [its own leaf](../docs/results.md#an-accounts-awards) in one held request.
The tree is kept only in memory, and is not built above 2.5 million rows of divisible lots. The client then reads the whole result, as before.

With seven validators on one machine, every trader of a small real day had its awards 0.46 s after the result. With two validators silent it took 8.2 s, because a held request cannot be told from a lost one.
A validator now says at once that it holds the request, and a client that has not heard so in 400 ms asks another. In one smaller run with two silent, all 200 accounts then had their awards 0.23 s after the result, but the result itself took 3.9 s, which gave them time to move. A client does not move on while the whole cluster is slow, and it backs off after four failures, because on a cluster that had fallen behind the wait for awards was itself a storm of dials.

On 21 separate machines and a calm real day, 90% of the 40,000 accounts had their awards 0.19 s after the result, and the last after 1.46 s.

## The warm-up

It ran three validators with a quorum of two, which has no witnesses, so key checks first ran at the real close. It now runs four, stops one, and has books, megawatts, credit limits, late bids, false links and readers of awards.
In flight recordings of seven validators, deoptimisations in the 1.5 s after the close fell from 72 to 11, and classes loaded from 53 to 3. The warm-up took 63 s instead of 43 on a busy machine.
On separate machines the compiler still used 0.17 to 0.47 of a core after the close.

The compiler's log of four validators showed what was still thrown away at a close. The JDK's sort takes new paths for a large lot, so the rows now use the project's merge sort, and the practice gives `OpenedHeads` the kind of list that a real close has.
Those two were thrown away in four and three of the validators before, and in none after. Hashing the pages took 530 to 1,000 ms before and 530 to 1,100 after, which is noise. Testing a plaintext with one branch was no cure for the third case, and was reverted.

## The tree of winners

A leaf has one winner, the next winner's name and a hash of the first one's wins. `Trader.awards` waits for it at one validator. In an auction of 2,000 lots it asks at a random moment from 0.4 to 1 s after the close, and sooner in a smaller one.
Validators keep the tree in memory: for their last eight auctions, or with divisible lots until 10 s after the settlement. They make none for a shard with over 2.5 million bids on divisible lots.

## The steps that a process logs

The result and the rows can be read as soon as a quorum has signed the result. Balances change a little later, at the settlement, once a quorum of every shard has stored its rows.
Each process then logs when it reached each of these steps, in ms after the close. The metric `gavel_close_step_seconds` has the same times as they come.

| step | the process | if it is late, look at |
| --- | --- | --- |
| `seal` | has stopped voting | its core thread |
| `report` | has waited for the last votes, and sent its report | how long receipts take, its disk |
| `reports` | has an attested cut of its shard | the clocks, the network, the disks |
| `close_entry` | has the close entry | the log's leader, and the slowest shard |
| `batches` | holds its shard's cut, with the signatures checked | batches that it had to fetch, its processors |
| `heads` | knows which bids need shares | its processors |
| `rows` | has judged the funds and hashed the rows | its processors |
| `combined` | has the combined shares of its whole cut | share work left over from bidding |
| `held` | has a quorum's word that its shard's cut is combined | share work left over from bidding, at the slowest of a quorum |
| `unlock` | has the unlock | the log's leader, and the slowest shard |
| `blinds` | has opened the blinds | `unlock` and the clock, at the slowest of a quorum |
| `keys` | has opened every head | the network, its processors |
| `amounts` | has followed the links to every amount in its shard's cut | its processors |
| `vote` | has signed the result or, outside the first shard, its tally | the slowest shard below its own |
| `result` | serves the result | `vote` at the slowest of a quorum |
| `stored` | has its rows on disk | its disk |
| `settlement` | has the settlement | `stored` at the slowest of a quorum |

## Counted, and not built

| idea | why not |
| --- | --- |
| release on a certificate of holding, without the log | It saves trips, which count for nothing while every core is busy, and it reorders blinds and settlement. |
| lay bids out by account, so that links are read in order | It saves about 0.12 core-seconds. |
| wait for vouchers until the cut | It saves about 0.09 core-seconds. |
| predict which heads will stay heads | It saves about a tenth of the shares. |
| a second link in each bid | It saves an eighth of the last seconds' heads, and changes the entry's form. |
| only the first of a ciphertext's two equations | It saves a ninth of the close, and the scheme would lose its published proof. |
| a short x_j + z_j, which a validator is free to choose | Once z_j is public, the key share would be as short. |
| keep u decoded between the share and the fold | It saves 2%, for up to 100 MB on a day without links. |
| a late spare makes shares on seven peers' word of the heads | It would spare the filing, and changes what a member vouches for. |
| a limit on bids without links | Timely bids would miss, as [before](full-heaps.md). `SwampedOpeningTest` still fails. |
| spare a chunk the second round after a late bar | A barred bid must never open. The round costs about 7 µs for each head that it covers: one core-second on a standard day, and ten without links. `LateBarTest` still fails. |
