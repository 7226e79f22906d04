# Direct instructions

## The problem

A warm `Trader` made 43 requests for one bid, since every command read the account before and after it sent. A day in which every account read missed 50,220 timely bids.
An instruction that names its line depends on nothing that another machine did. It lacks only the validators' time.

## The decision

`Bids.put` and `putBook` plan by the folder, seal, store, send, and answer from the receipt. They use the same `Planner` and the same turn of the store as other commands, so no rule is written twice.
The rehearsed real day, on 7 validators, counted 1.01 to 1.03 requests for each of a program's rows.

One queue for each listing keeps the order of the calls. I first meant to let each call that lacked the time wait by itself. Two calls for one line could then wake in either order, and the first would stop as overtaken.
Whatever has queued is planned in one turn and shares one sealing and one sync. Plans in a turn see each other only as a sum of funds and a set of lines, and one that meets another's line seals the earlier ones first.
Receipts are written with no sync, since they can be asked for again. The store's turns moved from a platform thread for each listing to a virtual one.

`benchmarks/PutSpeed.java`, with four validators and the client on four cores of a busy machine. CPU is the whole process's, with the compiler's and the profiler's.

| instructions a second | median | 99% | CPU for each |
| --- | --- | --- | --- |
| 500, in a new JVM | 187 ms | 1,777 ms | 3.9 ms |
| 1,000, after 15,000 | 55 ms | 133 ms | 1.4 ms |
| 2,600 | 64 ms | 168 ms | 0.53 ms |

The profile of the last three fifths has about 0.34 ms of Java for each: sealing 31%, planning 13%, writing receipts 10%, checking them 7%. Sealing is the floor, at about a third of that.

### The date

A receipt carries a quorum's clocks, so it dates the next instruction. The stopwatch carries that time on, less whatever a slew of a ninth could have added beyond a second. So a date is never over 1 s ahead, and an old time only makes it early.
The receipt of the instruction itself shows if the date was earlier than that explains, as after a paused virtual machine. It is then unconfirmed, and its repeat has the new time.

The design let a time serve for 9 s, and I first took 15 s. That was wrong for the rush. Under strain validators put bids before reads and pushes, so a program's time would go stale just when asking was slowest, and every such program would ask.
In the last two minutes a time of up to 3 minutes now serves. It costs up to 19 s in which another machine's earlier instruction for the same line wins, and the answer says so. This was argued from the first real day on separate machines, and not measured by itself.

### What the oracle found

| history | cause |
| --- | --- |
| A put after a revocation was sealed with the old key, though the folder had the new one | The sign that the keys had changed was used up by a try that failed. |
| After a restart, a put on a slow line stopped for its own folder's earlier word | An early date was taken for an upper bound. |
| A stale row was placed after a postponement | Only the read revealed the cancelled listing, so its skipped past was not recalled. Books had the same hole. |
| A cold put failed on a line with 2.5 s of delay | The question for the time alone gave up early. Rolls replaced it. |

Two runs on seeds from 3,100,000, before and after the last of these fixes, had 8,000 histories for `money`, and 1,200 for `secrecy`.
Beside the restart, six failed, all of one known and cautious kind: a withdrawal that lost its receipt before a postponement is still reported as unconfirmed.

Reading the code found two more. A put in the same millisecond as its folder's book could lose to that book, and the launcher left the amount of `bid put` in the command line.

## A long history

Twenty books had slowed from 1.5 s to 6.1 s. That no longer showed when this work began: they fell to 0.6 to 0.7 s by the twentieth.
Direct instructions brought the same trouble back for single entries. After 10,000 lines were put 20 times, every cold command read 148 MB and took 7 s.

The folder's shortcut now leaves out replaced single entries too. A line keeps its words down to the first that differs from what stands, and one for each reference.
It is tried when entries outnumber lines four times, and not in the last three minutes, since it holds up instructions.
To test it, the oracle ran 4,200 crowded histories with the thresholds set to 1. That found the third fault above.

**Not solved: a new folder.** Its first checked command took 38 s after those 200,000 entries, on four busy cores. Half is decrypting with the quick compiler's scalar arithmetic, a sixth signatures, and a sixth receipts.
Decrypting only each line's last words would need a further state, "not read yet", in every check that now takes a missing amount for an unreadable one. No validator can leave replaced entries out, since nothing would prove that they were.
A `bid put` from that folder takes 0.8 s.

## A cold command

The listing was downloaded each time to check the close that 7 validators had named. An extract has a quorum's signatures, so that check went with it.
What is left is the JVM: 1.6 s of CPU, most of it first uses. The ahead-of-time cache holds neither picocli's classes nor the 570 lambda forms of the codecs.

| tried, on four busy cores | median of 12 or 13 |
| --- | --- |
| native reflection, or a larger young generation with compact headers | 0.90 and 0.91 s against 0.95, within the noise. Dropped |
| the codecs and the JSON readers built on other threads, and one needless read dropped | 0.77 s against 0.86 |
| also the folder read and one bid sealed while the first extract is on its way | 0.94 s against 1.19, under more load |

## Against 3a8ab191

`benchmarks/book-speed.sh` on a build from shortly before 5513750a, on 32 quiet EPYC cores with no AVX-512, four validators and no distance. Three alternating runs. The later build also has rolls.

| | 3a8ab191 | the later build |
| --- | --- | --- |
| cold `bid place`, median of ten in each run | 998, 993 and 995 ms | 829, 737 and 805 ms |
| the worst of the thirty | 1,141 ms | 951 ms |
| `bid set` of 10,000 rows, the first | 3.2 to 3.4 s | 3.3 s |
| the second and third | 3.1 to 3.6 s | 3.7 to 4.1 s |
| a Java program's first and second book | 2.6 and 1.3 s | 2.6 and 1.2 s |
| `set_book` from Python, the first and the twentieth | 2.5 to 2.6 s, and 0.59 to 0.75 s | not measured |

A later `bid set` has become slower. It now writes its shortcut after its read and not beside it, and checks its own rows in the extract. I did not time the two apart.
The Python runs of the later build stopped because a practice cluster has room for about 50 such books. The script now gives its validators larger heaps.

## Books from Python

The same script, once, with everything on four cores of a busy machine, shortly before 5513750a. Milliseconds for 10,000 rows:

| call | first three | later |
| --- | --- | --- |
| `set_book`, 100 times | 6,997, 3,259 and 2,996 | medians of ten from 730 to 628, and the hundredth 565 |
| `put_book` | | 616 |
| `book()` | 1,160 | 165 |

So the cost is level, and the target of 500 ms is missed. Python's own part is 60 ms. The desk's profile is flat: sealing 28%, planning 13%, the exposure 10%, judging 8%, and indexing, the shortcut and the receipts about 6% each.
Only sealing uses every core. The floor is about 60 ms of sealing on four cores, the validators' check of 10,000 proofs, and two round trips.

The first book pays for the compiler. A desk now practises 16,000 sealings and not 1,000, which costs 6 s of one core at its start. In two runs each, that took the first book from 4.8 and 6.0 s to 3.2 and 3.7 s.
The rest needs a practice of the planning and the store, which I did not build.
In a later profile of the first two books the compilers had 58% of the desk's time, and sealing 4%. The desk got only 0.75 of a core then, since its four validators and other work shared the four cores.
So these figures overstate what a desk with its own cores takes. `VALIDATOR_CORES` now lets the script measure that, which has not been done.

A `put` of one row took 113 ms from Python and 49 ms through the desk's API. Debian's httpx leaves Nagle's algorithm on, and with it off both take the same.
Two reads in a row can wait 150 ms for the next roll call, so the desk's `overview`, and with it Python's `lots()`, takes 265 ms.
