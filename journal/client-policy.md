# The client's policy

## The problem

Seven machines vanished 3 s before the close, with no reset to anyone. Release 1.2.0's rush wait was 1,752 ms, and 1,822 good
bids never counted. Its client kept two connections, so one client in ten had to dial, and it pinged and dialled at the peak.
[Its policy](hedging.md) read the clock and called Vert.x, so it could not be simulated.

A client must leave a dead validator quickly. But when every validator is slow, whatever it sends makes them slower. It sends
about 40 bids a day, so it has little to tell the two apart by.

## How it was measured

`client.policy` is deterministic, and `ClientPolicyTest` runs it against 21 real validators in simulated time, at a 20 ms round
trip. There are 400 clients that each bid as often as a real one does in the last seconds, and each job at a validator's port takes
100 times as long to match. A second has only 530 bids, so the tables give the longest wait and no 99.9th percentile.

The model has no packets, no collector and no shared processors. Its calm receipt takes 75 ms, where real machines take 105 to
120. That difference caused the worst mistake below. The sections down to "Standing connections" are about the first policy, which judged by timers alone.

## Copies

The test of a policy is a stall of every port for 400 ms, with the ports a quarter busy before it.

| policy | 7 vanish, longest wait | in the stall's second, for each bid | afterwards |
| --- | --- | --- | --- |
| waves of 2, 4 and 8 copies, dialling when connections run out | 251 ms | 6.0 requests, 2.6 handshakes | collapse: 1,502 of 2,438 missed |
| 2 copies, then only to validators that answer a ping | 274 ms | 2.8 requests, 2.8 pings, 0.17 handshakes | calm after 3 s |
| 1 copy, then the same | 281 ms | 2.1 requests, 3.2 pings, 0.17 handshakes | calm after 2 s |
| and a late answer triples the client's patience | not run | 1.9 requests, 3.2 pings, 0.20 handshakes | calm after 2 s |

We then let handshakes yield to requests in the model, as they do in a validator. With that the last policy was calm after
1.5 s. With ports 38% busy it was still draining after 3 s, and at 50% it missed 163 bids. So the load is bounded and fades, but a
cluster with no headroom does not recover in time.

## What real machines showed

The first version (8fb4659) sent the notice once the batch had left, and waited 130 ms for a receipt before two copies. A whole
calm day on 21 machines collapsed: the rush wait was 3,957 ms and 50,587 bids were missed. Near the peak almost every receipt
took over 130 ms, and the copies' packets slowed the ticks further. The day's first bids also waited up to 7 s while clients dialled.

| change | why |
| --- | --- |
| The notice leaves from the HTTP thread at once | it took 45 to 70 ms against a timer of 71. Now it means only that the process is alive |
| A receipt may take 6.5 round trips, so the timer is about 195 ms | calm days must send almost no copies |
| The first wave is one copy | packets are what runs out |
| Spares open at an even rate, and a client that lacks them dials one at a time until the last 10 s | the first rate was three times the average |
| Idle connections are pinged after 45 s, not 20 | pings were about a tenth of a validator's packets, by estimate |

The first three together ended the collapse on a quarter of a day. A whole day with them still missed 12,000 to 17,000 bids,
with the validators' processors 90% busy and the load hosts out of files. The last two were not measured apart.

The price is paid against liars. Six that send a notice and then sit on the bid hold it for up to 470 ms in the model, against
348 before and a target of 400. A quicker second wave would meet the target, and would also fire in every slow second.

| simulated fault | longest wait | target |
| --- | --- | --- |
| 7 vanish | 305 ms | 350 |
| 6 sit on bids: with no notice; with one | 277; 470 | 400 |
| a NAT forgets an idle client's connections just before its bid | 238 | 250 |
| it forgot them 90 s earlier | 120 | 250 |
| it forgets those of a client in the middle of bidding (before the timers changed) | 770 | |

## Standing connections

With 7 of 21 gone, only eight connections are sure to hold a live one. Both choices use HTTP/2 over TLS, and were simulated
before the timers changed.

| connections near the close | sockets on a validator | 7 vanish | 6 sit, with a notice | handshakes for each bid: 7 vanish; the stall |
| --- | --- | --- | --- | --- |
| eight | 15,000 | 283 ms | 348 ms | 0.02; 0.22 |
| four, and dial when they fail (3153b75) | 7,600 | 282 ms | 631 ms | 0.11; 1.48 |

Eight keep handshakes out of the peak, which is what the model cannot price. They cost memory and collector time: 16 to 19% of a
core in the day that collapsed. Then both ran a whole calm day on separate machines, once each, at d2b05b8:

| connections | median | rush wait, to 400 ms before the close | missed, to 250 ms | a validator's new connections a second, mid-day | its CPU then |
| --- | --- | --- | --- | --- | --- |
| eight | 115 ms | 923 ms | 269 | 100 | 2.3 cores |
| four | 103 ms | 522 ms | 6 | 40 | 2.0 cores |

Eight also needed two load processes on each machine, to stay under its limit of open files, so part of the gap may be the load's.
Four then failed `ClientPolicyTest`, with 872 ms against six sitters that send the notice: one client in 400 has only liars. **Five** make that
three in 10,000, pass the test as it stood, and are what a bid and its first two waves of copies use.

Going to five left a fault behind: a late bid still dialled as if eight were wanted, three handshakes at a time. With 7 gone that was 400 to 500
a second on each survivor. Three whole days at be27cfc missed 2,751, 7,870 and 35,813 bids (the last with a starved load machine), and two after the fix (c78f16a) missed 730 and 1,165.

A bid due 250 ms before the close sent its first copy 205 ms later, too late to count, so that wait was cut to half the time left (185b2ab).
Calm days missed 3 and 555 before it, and 20, 0 and 171 after. It was never shown to help, and is gone.

No transport without standing sockets was built. QUIC needs state for each connection too, and a second port in every
validator's firewall.

## Where the time went

That policy still gave 1,800 ms and about 1,000 missed bids when seven vanished, and missed up to 171 on a calm day. We traced every
slow bid in the client, and each step of a tick in the validators, on 21 machines. Each figure is one run, and runs differ by a third.

| what the traces showed | evidence |
| --- | --- |
| With 14 left, the slowest survivor sets the pace, so every receipt passes the timer together | the median itself was 450 ms, half before the stamp and half after |
| The copies then slow that survivor further | in a quarter of a day's last second, the median was 340 ms with copies for late receipts and 215 with none |
| A slow answer tripled the wait for a dead validator too | bids waited 300 to 440 ms on a vanished one, and 168 were missed |
| In a slow second every live validator was blamed, so the untried dead ones ranked first | by reading |
| A calm day's slowest bids were one load host's, or one validator's whose core lagged behind its port | [the generator](load-generator.md#stalls); that port's queue waited up to 305 ms |
| A burst dialled 16 validators while it was being sent | those requests had their notices after 330 to 450 ms, and the others after 45 to 90 |

The guess had been dial storms. Survivors took about 110 handshakes a second, against 50 on a calm day, so they were not the cause.

## Letting validators say that they are slow

No timer tells a slow cluster from a liar that sits on a bid, and a bid must reach five validators within 300 ms to be safe from six
liars. Validators do know, but a liar's word is as good as theirs. So their word may postpone the copies, and never cancel them. It can
also make them cheap.

| step | 7 vanish 3 s before the close, whole day: rush wait, missed to 400 ms | requests for each bid, worst second |
| --- | --- | --- |
| timers alone (4ff8beb) | 1,751 and 1,888 ms; 369 and 242 | not counted |
| frames for HTTP; a late notice pings, and the first pong gets the copy; further notices put copies off to 290 ms | 1,296 ms; 6 | 3.6 |
| and a validator refuses at its port a request that wants a quicker receipt than it is giving | 603 ms; 0 | 1.6 |

The middle row was an avalanche: once waits passed 290 ms, every bid sent four copies, and the median rose to 550. In the last row those copies
cost three packets each and no work in the core, and the median stayed near 200 ms. That is what ticks took with exactly 14, where the two
noisiest survivors ticked every 41 ms. The same refusal lets a bid's first validator turn it away when it alone is behind.

The slowest bids left were those whose validator died after its notice. Their copies waited about 270 ms on the dead owner's batch before they were
proposed. They no longer wait on a silent owner, which has not been timed by itself.

**A later build (c56d6f1) gave 2,136 ms and missed 8,581 bids on the same case**, so 603 ms is not a figure for every build. That one had no
brake on share work, and its survivors used 3.3 cores after the fault against 2.6, of which 0.7 was share work against 0.1. It also had
the pacing of bids in an outage, and its load hosts dialled five times as often. I then stopped share work in the last 5 s while few validators are left or a receipt has taken 200 ms
(46d002a5), and changed nothing else that was suspected. Three days gave 468, 401 and 462 ms with none missed, and results in 5.8, 3.8 and 4.6 s.

| other cases, on a quarter of a day | before | after: the worst second of the last 15 | target |
| --- | --- | --- | --- |
| a NAT forgets all idle connections | 2,271 ms and 2,024 missed, on a whole day | 271 ms, none missed | 250 |
| 3 very slow | 899 ms, on a whole day | 236 ms, and 366 in the day's first second | 300 |
| 7 restarted 30 s before the close | 3,672 ms, on a whole day with a power loss | 231 ms, and 728 as they were killed, on one stalled load host | 250 |
| 6 sit on bids, and send every notice | 925 ms, with only the first notice | 434 ms. One bid in the last 500 ms was missed | 400 |
| a burst of 20,000 | 507 to 831 ms | 396 ms | 300 |
| a burst of 5,000, 250 ms before the close | 1,928 missed in one run of two | all counted, but over connections that the larger burst had opened | all count |

A whole calm day gave 397 ms with none missed, on load hosts that lost up to two cores to their neighbours.

| tried, or considered | why not |
| --- | --- |
| a third further notice, at 180 ms (9d4e213) | a client further away than 20 ms stopped trusting before its time, and sent copies |
| waiting 250 ms before dialling, in case the silence was everyone's | one client in 1,000 has only dead connections, and waited up to 549 ms in the model. Handshakes now run at low priority |
| replacing a connection once eight were silent | a load host's own stall made them all silent, and it hung up on bids in flight |
| a mask of live validators in each reply, not built | the worst second is made of first discoveries, which no earlier reply can prevent, and one round of pings tells the same |
| six connections, not built | a load host would pass its limit of 20,000 files |

Fourteen survivors get no help from a validator's refusal if all are slow: an unlucky first bid then pays one more round trip.

## Faults found by reading

- A validator that always answered just in time stayed a client's first choice, and each such answer raised its patience. Now a
  slow receipt sends the next bid elsewhere.
- A bid could wait for ever when its other connections had answered with no receipt and the last was silent.
- Once two validators had said that bidding was closed, a receipt from the first was dropped.
- If the first then refused too, the bid was still left in doubt until 3 s after the close. A test found that one, on a busy machine.

## The timings in 6.0.0

These add to, or replace, [those of 4.0.0](#the-timings-in-400).

At a 20 ms round trip, late means about 50 ms for the validator's *notice* that it has the bid, or 145 ms for the receipt. A notice that tells of a longer wait
puts the copies off for up to 1 s, or half of the time until the close. In the last 90 s [a standby](../docs/architecture.md#copies) has the bid from the start, unless the validators are short of time.
A first request goes as [a datagram](datagrams.md#the-format) where a probe has shown that those pass. While receipts are slow, a notice may take up to 125 ms, or 400 if they are very slow.

If a validator takes part of a request and refuses the rest for the allowance or the funds, the client waits 500 ms, so that the next one has counted that part. In the last 5 s it does not wait.

Within three minutes of a close, a client that sees signs of a slow cluster keeps the connections that it has. Beyond five it dials one more, and then one every 4 to 16 s, for bids and reads together.
While such a cluster holds one of its bids, it dials none from 2 s before the close until 3 s after.

If nobody answers, the client assumes an outage and asks one validator at a time, so that its copies do not add to the load. In the last 6 s it has one of them [keep the bid's place](../docs/architecture.md#an-overload). It gives up 3 s after the close, or 9 s if a validator holds the bid.

From 15 s before a close, one validator's receipts end a lookup of other machines' entries.
A read stops turning to further validators once 6 more replies are arriving than it needs. Most commands give a read 30 s, which begin anew while such replies are arriving.
Honest validators differ about the deposits held while bids arrive, so the client gives a figure that 7 say is not too high and, if enough answer, 7 say is not too low.

With `prompt`, a watch's changes come within a second, or in the rush within a few. Its `current()` is empty while a push is overdue, and otherwise has the time before which the folder has every receipt and order.
`send` gives up on a quorum after 30 s, and a direct instruction with no receipt is `UNCONFIRMED` after as long, while its sending goes on. Direct instructions are sealed in the order of the calls, and those that come together share one write to disk.

## The timings in 4.0.0

Entries sent together go in requests of up to 256, and a burst spreads over the validators, with 1,024 on each before it dials
another. Smaller calls share a request, and those leave at least 10 ms apart. A request is answered whole, so a call with 16
entries or more gets requests of its own. Every retry has the same bytes.

A client has at most 2,048 entries for each validator on their way in such requests. The rest wait at the client, the oldest first. Accounts, auctions and an account's changes
take turns there, and a request that has found the validators busy goes to the back.

From ten minutes before the close of an auction that it bids in, a client gradually opens five connections, or n - q + 1 if that is fewer.
Those serve a bid and its four copies, and it dials others if they fail. It pings those that have been idle for 45 s, so that a NAT keeps them, and replaces those that do
not answer. So make your `Bidding` or `Bids` early, and keep it.

A validator sends a *notice* as soon as it has the request. If the entries still lack their receipts, it sends
further notices after 80 and 130 ms, or at once if receipts take over 200 ms. They say that the wait is the whole cluster's. At a 20 ms round trip, the first notice is
late after about 50 ms and a receipt after about 145. Further notices put that off, to 290 ms at most. All these times grow with the round
trip, with the entries ahead on the connection, and for 5 s after a slow answer. A copy can take room, so a request of 16 entries or more
waits a second longer until 30 s before the close, and then ever less, down to nothing at 10 s.

| when | the client |
| --- | --- |
| it first sends a bid | asks the validator to refuse at once if it is half as slow again as this client's last receipts, and then goes elsewhere |
| a notice is late | pings its other connections, and sends one copy to the first validator that answers. It takes the first receipt from either |
| no connection answers | dials one validator at a time, since a NAT may have forgotten its connections. A new bid also goes on a silent one, in case that is only far behind |
| a receipt is late | sends two copies, and at 290 ms up to four more. Later waits double up to 1 s, and the copies stop once n - q + 1 validators have one |
| a receipt is late in spite of further notices | sends four copies, which a validator that is itself slow refuses before any work is done |
| a validator was slow, late or busy | prefers others for 10 s |
| a connection fails, a reply does not verify, or a validator is not ready or has no quorum | goes elsewhere at once, and for 10 s would rather dial than use that validator |
| a validator does not know the auction | goes elsewhere, and for 2 s does not count that as a refusal: the listing may be on its way |
| a validator is busy | goes elsewhere at once. When all its connections have been busy, it waits for the hint, twice as long each time up to 1 s, and checks its own signatures and proofs. If they said so promptly, it first dials others, until n - q + 1 have been busy |
| a bid has waited 430 ms, or six validators have turned it away | takes it for an outage. Each of its bids then asks one validator at a time, and one try in four may be to a new one, or any if all its connections have the bid. The wait between tries is about as long as the outage so far, from 430 ms to 2 s, and shortens as the close nears, so that one try comes about 300 ms before it. Of the bids that validators hold, only the oldest asks, and any that a later one has overtaken. A quick receipt ends this |
| it sends anything in an outage, or any of its bids gets a receipt | sends the bids that wait too, the oldest first and about 64 to a request. If more than 64 wait, it does so at most every 100 ms |
| bidding has closed, and a validator holds the bid | asks one more every half second. Each answers once the cut is in the log, with the receipt or `closed` |
| the close is 3 s past, or 9 s while a validator holds the bid, and too few have answered | gives `Fate.Unknown` |

A reader that waits for a result keeps one poll open. From 12 s after the close, each poll that brings nothing adds another, up to n - q + 1,
so validators that say "not yet" falsely cannot hold it past the 30 s. If it has not read the auction while that was open, it counts from its own start.

A `Trader`'s request waits 1 s for its first read, or 250 ms in the last 10 s before the close, and then goes by the folder. A new bid does so only once
the program has read a quorum. Such an entry [overrides only what the folder has seen](../docs/trader.md#in-an-outage), and is sealed again with
its true date once a read allows that, so it costs two entries. The call does this by itself if a read succeeds in time. Otherwise the row is
`UNCONFIRMED`, and `resend` finishes it. So does the library in the last 10 s before the close, while the client is open.

The TypeScript client is simpler. A validator that fails is passed over at once. If one is silent
for twice as long as receipts have taken lately (0.12 to 1 s), two more get a copy, and then more, up to 8 of 21 at a time.
While a validator says that it holds the bid, only a much quicker one takes a copy, so in an overload the bid waits for its turn in one queue.
