# The review of ticks

The bid path was rebuilt on ticks and had passed 200 simulated days. A model that wrote none of it then read it against the
promises and the design's 21 rules, tried its departures in the design's randomized model, and sharpened the simulator. Every
fault below was found by reading. The simulator of that moment had no liar that could reach any of them.

## Faults, worst first

| what could happen | the fix | shown by |
| --- | --- | --- |
| One liar hands a recovering process a claim on batch 0. It is stored and handed on, and every report then throws, at each start | No claim has a number below 1 | planted bug |
| One liar promises a batch of format version 1 with a forged certificate inside. It is fetched unchecked and trusted at the next start, after which peers reject that process's reports and memories | The certificate is verified unless the batch is itself certified | planted bug |
| Reports followed the tips after the seal. A liar that lets out hidden certificates one at a time keeps every cut from covering a quorum's latest reports, and it can hide 2,048 | A boot reports one thing. A cut is remade only for a report that it does not cover, and each stands twice as long as the last | `HostilePeerTest` |
| A liar asks an honest owner to record its empty top batch. That takes another empty batch, and so on until the owner's room is gone | Only a batch with entries is recorded for a peer | planted bug |
| The latest acked aim was not inherited, and an acked record was not stored. With a clock set back, a later bid could rank first with no liars | Every acked stamp is stored and inherited. An aim is acked at most 100 ms past the floor, and a peer's word counts no further | the model, `HostilePeerTest` |
| An uncertified header with an earlier record, shown to half the voters, split a firm batch's acks until the cut | A certified record is acked first | `HostilePeerTest` |
| A promised batch with no room was fetched from honest peers, refused and fetched again, up to 128 batches of 667 KB ten times a second | It is not fetched while its owner has no room | `HostilePeerTest` |
| A liar's lanes could pin 2,048 certificates of up to 22 KB in each stored page and each memory | Spare certificates are kept only in an owner's latest lane, and none is handed over | no test |
| Each small message checked every waiting cut again, of up to 50,000 points | Each point is checked once, and covering is a binary search | no test |
| Repeated false acks each cost a signature check, and questions could have 768 acks signed in each tick | 16 acks a validator for each time of asking, and 16 questions a peer in a tick | no test |

A wrong guess on the way: charging each ack as a signature. Answers go to everyone, so a liar's questions would have used up
an honest process's allowance at all of its peers.

## The departures, in the model

The model was changed to match the code: any stamp from a certificate's up to the floor can be acked, the floor follows the
7th latest signed time, a reported tip promises no stamp, the acked stamp is inherited as above, and clocks are set back.

| run | result |
| --- | --- |
| 4 of 6, 5 of 7 and 6 of 9, 300,000 runs each | no violation |
| without inheriting the acked stamp | a later bid ranks first at run 64,957 of 3 of 4. 400,000 runs of 4 of 6 miss it |
| a record acked past the floor | a stamp past every honest clock at run 16 |

The attested cut and the lanes of version 1 were reviewed by reading and in the simulator, and not modelled.

## The simulator

It used to judge only the receipts that clients collected against the one cut that was logged. It now holds every receipt that
could be made against every quorum of reports and every attested cut, so a report of tips alone shows on the first day tried.

Three failures in the first 1,000 days were the simulator's own. It judged an owner's vote by when the tick left and not by when
it was decided, did not expect a vote for a batch whose owner crashed before sending it, and let a later vote hide an earlier one
with other boots. The first is now judged exactly, and the last made it laxer as well. The check on receipts
first began while a sync from before the healing could still be straggling, and now waits those 3 s.

The model's `own_stamps` has no counterpart, since an ack signs its stamp. Its two faults on boots are one planted
bug here, which showed only once a liar gave a batch to one voter at a time. A vote clock that is not inherited needed
[a sharper check](simulator.md#a-vote-clock-that-is-not-inherited).

## Fewer receipts than release 1.2.0

| days below 14 of 21 | 1.2.0 | ticks | refused as busy |
| --- | --- | --- | --- |
| 198, with standard thresholds | 9,977 | 9,345 | 426 and 878 |
| 99, with no faults either | 7,094 | 6,899 | 70 and 431 |

Of the 10% that was missing, about 4 points come from the lowered thresholds and about 3 go when the faults do. The last 3 are real.
The five days that lost most have syncs of 38 to 46 ms, or syncs and messages that straggle for seconds. The likely cause is that
a batch waits for a whole tick's sync, and that a lane refuses bids once its oldest receipt is 600 ms late. That was not isolated.

Six liars can pin about 11 MB of certificates in each of eight auctions, which outgrew the one message that a restart asked for. It now
asks about one auction at a time, which costs a round trip each. Pages of one answer would have needed fewer, but the asker would then hold
all of them at once, and liars could send it 1.5 GB.

## The second review

The changes for speed and for many shards that followed daa1f7b were read by someone who wrote none of them, for lost or demoted
bids, leaks, wrong results and stalls. It covered the diffs of `core`, `protocol` and `crypto` up to a722e7bd, and not the node or
the clients. Reading found no fault. The simulator, which ran beside it, found two.

| what could happen | the fix | shown by |
| --- | --- | --- |
| An echo could name any earlier time. With more such liars than n-q, or in a liar's own core, twice the round trip overflowed. Every leader then seemed late, and the search for the next never ended | An echo counts only if its time is among this process's own probes | seed 1060010 at 1ad35d44, `PeerProbesTest` |
| With clocks on either side of an aim, some acked the aim and the rest the record. In a quiet auction nobody then spoke, and the owner took that for a cut-off before it had asked again. The client was told `pending` | It asks as soon as fewer than a quorum have been heard within the usual wait | seed 1070377 at 006d1361, `AcksTest` |

| change | why it is safe |
| --- | --- |
| later aims, 16 ms apart | Each is still backed by a certificate, passed by the acker's clock and within 100 ms of its floor. The check on aims now covers them all |
| acks with the first report | They name the last instant and only batches under the saved tips, so every cut that covers the report has them. A boot that finds the seal gives none. Each is now held against that report, and two planted bugs show it |
| five processes make the cut | The rest wait two retries at most, and verify a proof before they take it |
| recovery an auction at a time | Each round has its own q-1 answers from peers that know the new boot, so the overlap holds for each. A last round on the log covers auctions that ended meanwhile |
| no second check of a process's own lane | Every entry of this boot's lane, copies included, has passed `Scrutiny`, and a signature's key is in the entry |
| acks counted on a worker | The worker has a copy of the ballot. A forgery sends it back to be counted with the later acks |
| a tree of shards | Merging keeps the order of `Offer.BEST_FIRST`, and two quorums share an honest validator on every hop |
| the weights of a key check, drawn at the confirmation | They never leave the process, are used only for an equal claim, and a sender that fails once is not heard again |
| taking over chunks only with idle workers | Once the chunks are combined, each job that a liar can cause moves a chunk on, is done once, or gets it caught. So it cannot keep the workers busy |
| products in 51-bit limbs | A column stays below 2^111 while the sizes multiply to 26, and the limit is 13. The estimate is off by less than 2^62, so nothing wraps |

It left two things alone. An account's entries in flight are aged by the wall clock, so a clock that is set back holds that
account to its smaller part at that validator until it catches up. Split acks in a quiet auction still cost a second request.

## Left open

- A liar's cut can give any stamp before the close to a batch that has no receipt and no record. It chooses blind.
- A liar that keeps certifying earlier records can delay the receipts of bids that are firm in its own lane. Those bids count.
- One liar can keep a restarted process from being ready until the cut, by promising a batch that nobody has. That was so before.
