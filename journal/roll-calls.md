# One validator's answer, under a quorum's signatures

## The problem

In 5.0.0 a trader read its entries and the time from 14 validators, and its account and the auctions from 7. A cold command made 114 requests on 14 connections, a warm instruction 43, and an idle desk 153 a minute.
A day on which every account read missed 50,220 timely bids. [The architecture](../docs/architecture.md#rolls) has what replaced that, and [the protocol below](#the-protocol-in-600) why it is safe.

## Designs

Only the last was built.

| design | why not, or why |
| --- | --- |
| One roll of all accounts every 250 ms, with a frontier that validators propose in turn | A cold command's nonce waits for the next turn and then for the signatures, about 0.5 s for each of its two reads. Liars waste their turns. An idle cluster hashes 40,000 leaves for nobody. Freshness rests on stamps and clocks, in which a review had found five holes. |
| Each signer signs its own view, and the client checks 14 paths | One round even for a busy account, but an extract of about 5.6 KB, and 14 different sets of entries to explain. |
| A sum of hashes for each account, which needs no order | A liar's lane can add entries under any key, and so solve for a sum. The safe kinds take 2 KB for each account, or a point on the curve for each entry. |
| Counts alone | The caller could show an entry that no lane has in place of one that it hides. |
| **Each validator calls the roll for its own askers** | No leader and no stored state. Freshness is causal: a signer notes its tips after it has seen the salts. It costs nothing while nobody asks, and little in a small shard. But the cost of calls grows with n², which the first run showed. |

The five holes became these rules, and the simulator has a planted bug for each but the fourth. All eight planted bugs are caught, six of them within four days and two in 44.

| hole | rule here |
| --- | --- |
| an old frontier with a fresh nonce | a signer counts to its own tips whatever the caller names, and dates its vote when the call came |
| a command that relies on an old push | every checked command asks with a new nonce. A push is dated by its earliest signer |
| a roll from before a revocation or a cancellation | a signer waits for the block that it is locked on, and the statement has the whole of each auction's record |
| rolls stop when signatures go unchecked | chains take every certified entry that names the key, and the client discards forgeries (`RollLiarsTest`) |
| a thief that goes on watching | the leaf is a function of the ledger and the key, so nothing has to end the watch |

One more was found while writing the argument. A watcher took the first extract's arrival for the validators' time, so a liar that held back every push equally looked prompt. It now counts from the question.
A second reader found another: an old push verifies again, and could put old funds and keys back in the folder, and so keep its bids out. A push is now dated by its own votes, and never writes the admissions.

Cursors are kept in memory only. A stored one could outlast a damaged part of the folder, and would then hide an entry for good. So a cold command downloads its entries again, 14 KB for the usual 37, and past 1,024 it searches.
The chains are an index of their own, of 48 bytes for an entry, made only once somebody asks. The table of entries has only firm batches, and a receipt comes before a batch is firm.

## What it costs

A profile of `benchmarks/ReadCost.java`, with four validators on four busy hyperthreads and about 64 askers in a call:

| | µs |
| --- | --- |
| each signer, for an asker: the ledger's part on the core's thread, the chains and the leaf, decoding | 1.8, 3.4, 0.5 |
| each signer, for a call: its signature, and the wakings of three threads | about 110, and several hundred |
| the caller, for a question: its signature, which is now checked once for each connection | 230 |
| the caller, for a question: the rest | about 100 |

On warm connections to 7 validators a search cost 270 to 650 µs in all and took 3 to 4 ms, and an extract took 5.6 ms. So an extract is no cheaper in arithmetic for a small cluster.
What it saves is connections and packets: one handshake of 1.6 ms in place of 14.

At a round trip of 20 ms an extract takes two, or three if an asker is bidding, where a search took one. In the rush it also waits 75 ms on average for its call, and about 17 ms for ticks to ride on.
A checked command has two reads where it had up to five in a row, so by this count it is about as quick as before on a quiet cluster, and 0.15 s slower in the rush than an unloaded 5.0.0. That was not timed.

## The first run on 21 machines failed

The real day missed 234,090 bids. Against the bare day each validator had 1.1 more cores and 13,000 more segments a second from the first minute, and 0.3 of those cores were workers.
I had guessed 100 µs for a call and thought 25 calls a second from each validator cheap. With second rounds that is about 900 signatures and 1,800 messages a second at every validator, and a segment costs 22 µs there.
Then, once answers were slow, readers asked 8 validators within 750 ms and turned to a quorum after 3 s, which kept the cluster down.

| change | by count |
| --- | --- |
| a call every 150 ms under load, where it was 40 | 140 calls a second in the shard, where there were 525 |
| a push's first round only takes notes | half the work for pushes |
| calls and votes ride on ticks, near a close too | no packets of their own |
| a push every 12 s, where it was 7 or 4, and 25 changes a second for each validator's desks in the rush | 220 pushes a second at each validator, where there were about 550 |
| none for programs from 15 s before a close until 8 s after | about 70 then |
| the extract that chooses the auction is the command's read too, and a command keeps one connection | 2 extracts and 1 connection, where there were 4 and 2.3 |
| no question for the receipt of an entry that the extract lacks | overlapping commands no longer dial 7 |
| a desk starts with one extract, takes its funds from pushes, and waits for the end there | it made 31 requests on 9 connections before the bidding |
| one more validator at a time, 1.5 s apart once one is busy, and a quorum only after 9 s, or 25 s in a slow rush | a reader's traffic falls as answers slow |

They went in together, so no gain was measured alone. If calls still cost too much, validators should share them: each would send its askers to one caller for that moment, which makes the cost linear in n.

## The second run

Every answer was right and the cluster stayed up, but it missed 3,852 bids. No bare day ran on the same machines, so the share of the processors that reads took is not known.

| | measured | target |
| --- | --- | --- |
| requests for a program's row, nearly all of them bids and their copies | 1.80 | 1.2 |
| requests and connections for a cold command's row | 5.63 and 1.88 | |
| a cold command: the median, and the 99th percentile | 0.52 s and 2.8 s | 1 s |
| the same for real processes: the 99th percentile | 5.9 s | 1 s |

Searches took 0.37 of a core from 3 s before the close. Who sent them was not traced. One source is a push that a folder cannot take whole, so a watch now leaves an auction's entries alone from then on.
A desk also waits for the end by pushes whenever a page is open. Neither change has been measured.

Rolls go on through the opening. Each desk made 41 requests on 9 new connections after the close, probably most of them to read its statement by a search. And 26 of 364 real commands missed, one after waiting 14 s, for no traced cause.

## What readers cause around a close

I counted each request of a load host by its path and its second, on days of 160 to 800 accounts and four validators. The machine was far too busy for any wait to mean something.

| kind | before | now |
| --- | --- | --- |
| a page's read of its statement | a question each minute and at each stage, a retry every 5 s, and then a quorum | none. It shows the folder, and the time up to which that is whole |
| a page's funds under a credit limit | a question at each change | none |
| pushes to programs | none from 15 s before the close until 8 s after, and then all at once | none until the settlement, and then over eight scans |
| pushes to pages in the last 5 s and the opening | 25 changes a second, and every overdue page in each call | 2 changes and at most 64 pages a second |
| questions for the receipts of pushed entries | for each that another process of the folder had on its way | only for other machines' entries, and none from 3 s before the close |
| the request for awards | all in the instant of the close. Each visited three threads, the core's among them | 0.4 to 1 s after it. All but four a second wait on the event loop |
| a late result | a poll each 4 s at alternate validators, more for each late notice, and up to 8 at once from 12 s | one poll each 4 s at one validator, which shows a shared extract |
| a second reading of the time after a slow one | one more question | none from 15 s before the close |
| a reader whose roll fails | a quorum after 9 s | one more validator after 3, 6 and 6 s |
| a desk after the settlement | a search at 14 validators, with 9 dials | its lot, its rows and its awards, from one |
| chaining an entry, at every validator | 2.2 µs | 1.2 µs, in the last third of 1.5 million entries, by thread time. Only this was timed alone |

**Two guesses were wrong.** Pushes were not the 16,000 extra segments, since they are about 65 a second at a validator. Those are bids on their own connections, and cold commands' handshakes.
And the 831,000 requests of waiting desks were mostly, it seems, the search after the settlement: the count ran until the last account had its awards, which on that day was after it.

On 21 machines, one run each, with other changes to the rush and the opening in the same build (3bb8cc3c):

| | fb01c08a | 3bb8cc3c |
| --- | --- | --- |
| calm: desks' requests and connections after the close | 53,000; 11,000 | 17,000; 14 |
| calm: all have their awards after the result, ms | 1,090 | 818 |
| calm: cores that make shares ahead in the last second | 0.08 | 0.38, and 0.91 on the bare day |
| calm: results, s | 4.5 | 2.97 |
| 7 silent: desks' requests and connections after the close | 831,000; 118,000 | 192,000; 26,000 |
| 7 silent: results, s | 15.9 | 15.9 |

**With 7 silent that was no cure.** Two survivors had lost two cores to other tenants, and every roll needs all 14. So calls failed, and with them the proofs of the delay.
A failed call was worked out six times, and each scan put all overdue pages in the next. By count that is the 0.35 core of urgent work that the opening lost. After 9 s about 4,000 cold commands turned to quorums.
Now a round with the heights and the block of the last costs nothing, pushes that are under way count against the next scan, and a call with no key waits for no batch.

I then silenced one of four validators, and let another run 3% of the time from 1.5 s before the close, with 160 accounts. Results took 14.7 s on b7aea572 and 11.1 s on 0d837ac5, one run each.
From 9 to 12 s after the close b7aea572 made 129 requests to quorums and 239 dials, and the new build none and 57. The silent validator's dials are among those.

On 21 machines at ba36d3ee, none of which was starved, and with datagrams and much else beside these changes, one run each:

| | calm | 7 silent |
| --- | --- | --- |
| results, s | 1.63 | 2.85 |
| desks' requests and connections after the close | 12,800; 0 | 28,200; 2,800 |
| awards after the result: half; 90%; all, ms | 50; 132; 842 | 150; 244; 9,081 |
| cores that make shares ahead in the last second | 0.78 | 0.36 |

So the starved case has not been played again on separate machines. The 9 s were my own doing: each validator that gave no notice added 0.4 s to the wait for the next, and among 40,000 some meet six or seven silent ones in a row.
The wait is 0.4 s again, and a client stops once any notice has come, however late. By count the last account then has its awards 1 to 2 s after such a result. That was not measured.

A desk with no page has no prompt watch, so its `end` still asks 7 validators from the result until the settlement. The real day has no such desk.

| not built | why |
| --- | --- |
| One roll shared by all validators | A signer's work for a round is about 230 µs, so the last second's calls take about 0.08 core, and their askers 0.04 more. Sharing would save part of the first, and cost every cold command two hops and a liar's turns |
| Awards in the watch's stream | A client still needs a sign of life from its validator after the close, which is as many packets as a request and its notice |
| One request that is held for a minute, with proofs as notices | It saves one segment in 4 s for each reader, and only on late days. Cancellations and dead connections are found by the renewal |
| No roll at all during an opening | The last commands' reads and every `bid list` would wait for the result. Another auction may be open, too |
| Chains that are hashed only when somebody asks | The entries of a large day have left memory by then, so one question would read the disk at every signer |

## What remains of the old way

`EntrySearch`, `Findings`, `SlotPrefixes`, `EntryQuestion`, `CheckedAskers` and `OwnEntryRoute` stay. A settled auction is in a push only for the 10 s that its lanes stay in memory. These cannot go by an extract:

- A cancelled auction has no agreed end, so signers would differ for good.
- A settled one that has left memory would have to be chained again from 14 disks, some of which may have archived it. A cluster that has handed over cannot tell who may read.
- A folder that is thousands of entries behind skips old books, and a chain cannot be checked with gaps.
- In an outage no roll can be made, and the validators that answer can still show entries.

`LeafIndex` is no part of the search: admission finds copies with it. `HeadTable`'s index of keys also serves the audit, which has no table of entries.

## The protocol in 6.0.0

    client               validator 5                  every process of the shard
      |-- key and nonce ---->|                             |
      |                      |-- call: all the askers ---->|  notes its time, its tips and its lock
      |                      |<-- a vote for one root -----|  works out a leaf for each asker
      |<----- extract -------|                             |

A leaf has the asker's salt and key, the account's funds and keys, and for each lane a hash chain of the certified entries that name those keys. The signed statement also has the auctions.
An *extract* is one leaf, its Merkle path, 14 votes, and the entries that the asker lacks. The votes' times are the validators' time. A trader that *watches* asks once, and is pushed an extract every 12 s. A desk gets one at each change too, but from two minutes before a close each validator pushes only 25 changes a second.

From 15 s before a close until the settlement programs get no push, and from 5 s before it a validator serves only 64 desks a second. The next push has the settled auction's whole cut.
A reader who waits for a late result is shown one shared extract, in which the auction has not ended, and so has no cause to try other validators.

If an asker is bidding, the signers' tips give different leaves. The caller then names its own tips, which by now have passed theirs, and they sign again. Nothing is stored, no vote or ack waits for a roll,
and a cluster that nobody asks does nothing. A client that gets no extract asks a quorum itself, unless validators are busy with a close. So does one that reads an ended auction which it has not watched, or lacks thousands of entries.

### Why one validator cannot mislead

When a call arrives, an honest signer notes its clock, its highest certificate in each lane, and the highest block that it is locked on. Every vote that it gives for that call bears that time,
counts each lane at least that far, and comes from a ledger that has that block. Outside the first shard it [catches up with a quorum](../docs/architecture.md#the-control-log) instead of noting a lock.
Once it has the shard's cut it counts exactly that, since the cut has every receipt.

| an extract that verifies | because |
| --- | --- |
| was signed after the question | The leaf has a salt that follows from the asker's fresh nonce, and a signer takes its notes when it first sees the salts. |
| has every entry with a receipt by then | The receipt's 14 ackers and the 14 signers share an honest process. An ack needs the batch's certificate, so that process counted the batch. The client hashes the entries up to the signed chain, so none can be dropped or swapped. |
| reflects every order that was confirmed by then | The 14 that locked its block share an honest process with the signers in the same way, and all signers agree on the leaf. |
| does the same up to its *earliest* vote's time | The shared process took its notes no earlier. A push has no fresh nonce, so this is its date. A liar can only make it look older. |
| gives a time between the question and the answer | The 7th latest of 14 times lies between two honest clocks, which were read after the question. |
| shows a revoked key nothing | A leaf is worked out from the ledger for the key that asked, at each push anew. |
| shows nothing of a rival | The path has only hashes of leaves whose salts are secret, and new for each push. Its length tells how many asked that validator at that moment. |

Chains take every entry that names the key, so a roll waits for no check of signatures, and the client discards forgeries. A process that has not refilled a lost disk may have forgotten an ack, and is one of the 6.

A liar can still refuse, or hold an extract back. The client then asks another after 0.25 s, or after 0.6 s if that one says that it is at work. A watcher carries the first extract's time on by its stopwatch, sees by that how old each push is, and leaves a validator that falls 30 s behind, or for a desk 5 s. Around a close it waits longer.
No command relies on a push, which may be old or come twice. It only adds entries and moves auctions forward. If its funds or keys differ from the folder's, the client asks anew, as a command that checks bids always does.

## TypeScript

It reads the time, the auction and up to 4,096 entries by an extract, and has no watch. A large book's time was in the curve arithmetic, which now runs in libsodium's WebAssembly. The pages do not load that.

| for each row, processor time on a busy machine | noble | libsodium |
| --- | --- | --- |
| sealing | 2.8 ms | 0.82 ms |
| checking and reading back | 2.4 ms | 0.38 ms |

`web/scripts/measure-book.ts`, with four validators on the same four busy cores, sealed 10,000 rows in 6.4 s, placed them in 4.1 s and listed them in 5.9 s, in one run. The targets of 5 s were missed.
A row takes five multiplications and a signature, which are 0.43 ms at best, so sealing alone needs 4.3 s on one thread. Three of the five have a fixed base for which libsodium keeps no table. Going further takes workers, or our own kernel.

The arithmetic now goes in batches, which up to seven workers share with the caller's thread through shared memory, so the calls stay synchronous. A list of up to 16,384 entries comes in one extract, where it was a search.
Receipts are checked by libsodium, and neighbouring paths share their hashes.

| `measure-book.ts`, with its four validators on eight quiet cores of an AVX2 EPYC. Three runs each, in turn | 03201724 | 242e2cce |
| --- | --- | --- |
| sealing, s | 7.3 to 7.5 | 2.2 to 2.4 |
| placing, s | 2.3 to 2.7 | 1.9 to 2.1 |
| listing, s | 5.4 to 5.6 | 1.9 to 2.2 |

So the book takes 4.3 to 4.4 s and its list 2 s. On four busy cores each step took about 3 s, and the book misses its target. The parts were not timed apart.
Members with hashed keys and no proof would take a quarter of the time, and [were undone for secrecy's sake](sets-review.md).
