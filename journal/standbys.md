# Standbys and outlooks

## The problem

5.0.0's rush wait on 21 four-core machines, 20 ms apart, was 473 to 589 ms on a calm day and 961 with 0.5% of packets lost. One more run of it, with AVX-512 and 1% of late bids, showed three causes.

| cause | evidence |
| --- | --- |
| A validator that stalls holds its bids for the client's timeout | A third of the machines lost 1 to 2.3 cores to other tenants. Each second's 99.9th percentile was 230 to 420 ms at a median of 112. In one burst of 3,000, four validators' parts had their receipts by 200 ms, and the fifth's at 510 |
| Packets are what a validator runs out of | The tunnel took 1.05 cores at the peak, more than the core, link and port threads together. By the policy's rules a bid in a slow second cost up to 30 packets: a bounce off `withinMs`, three notices, four pings for a late notice, and four copies at 290 ms |
| With 7 gone, every tick waits for the most starved survivor, and clients feed it | Two survivors had lost over 2 cores each. Packets rose while batches fell, and 42,238 timely bids were missed |

## The roofline

| | floor | how it is counted |
| --- | --- | --- |
| a receipt | 62 ms | the client's round trip, and three and a half ticks of 10.5 ms of network and 1.2 of sync |
| a receipt past a stalled validator | 85 ms | two ticks more: one in which its tick is only late, and one in which it is missing |
| a bid's packets | 4 | the request, the receipt, and TCP's acknowledgement of each |

A bid now costs 5 packets, and 7 with its standby. On those machines a tick takes 22 ms and not 11.7, and 30 at the peak. So the same steps come to 97 and 141 ms mid-day, and to 125 and 185 at the peak.
**A 99.9th percentile of 150 ms is out of reach there until ticks are shorter,** whatever the client does. [The tick's own journal](shorter-ticks.md#what-is-left) has why they are not.

## The standby

`RushWaits` plays 4,000 bids through the real client policy and 21 real validators in simulated time. A tick takes about 15 ms there. Each cell is one run: the median, and the 99th and 99.9th percentiles in ms.

| | a stall of 50 to 250 ms every 400 | 0.5% lost, 5 ms of jitter | 7 vanish | entries in lanes for each bid, in those three |
| --- | --- | --- | --- | --- |
| no standby | 72, 144, 208 | 83, 150, 169 | 74, 155, 172 | 1.003, 1.000, 1.000 |
| no standby, with waves | 86, 161, 190 | | | 1.002 |
| a standby, with waves | 86, 113, 128 | | | 1.004 |
| **it takes the bid if the owner lags** | 72, 92, 108 | 83, 104, 169 | 75, 128, 172 | 1.002, 1.027, 1.001 |
| it always takes it after three ticks, and answers | 71, 89, 106 | 82, 100, 125 | 74, 121, 161 | 1.014, 1.035, 1.007 |

The last is better against a lost receipt, which the second leaves to the client's timer. But it costs each bid two more packets and a reply, and each validator the check of 14 acks for every lane's batch, about 2 ms a tick.
That is what the peak has least of, so it lost.

The standby that was kept does no arithmetic. It does not even hash the entries, since the owner's tick number says all that it needs. A straggler misses the end of one tick, so only a validator that has missed two lags.

- **Its refusal rides.** A declined standby is answered only with the connection's next packet. With no answer at all, a client could never say that a refused bid was not taken. It pings for the answer only when a refusal waits for it.
- **A burst's standbys go after its first notice,** and only if that came within 100 ms. So they delay no entry, and never double the load on a slow line.
- **Waves stay until 10 s before the close.** They add 14 ms to the median and 20 to the tail, so 94768d41 ended them at 91 s. But [on separate machines](#on-separate-machines) the worst second is the last, by far, and without
  them each validator needs a tenth of a core more all through the rush. An owner that waits for a wave still ticks, so the standby works either way.
- **Under loss 2.7% of bids are in two lanes,** because an owner whose link to the standby is held up seems to lag.

Not built: a standby that looks the entry up, and takes it if no lane has it. It would catch a lost request 13 ms sooner than the client's own timer, and would double the entries whenever queues are long.
Nor a notice that leaves only with the batch, in place of a standby. It costs no packet, but the client's timer cannot follow the ticks' length, so at the peak most bids would be copied.

## The outlook

The first notice now carries the wait that the validator expects, and a bit for each validator that is late in the ticks. Those 8 bytes replace packets.

| before | now |
| --- | --- |
| further notices at 80 and 130 ms, which most bids of the peak got | one when the wait passes 1.4 times what was told, and 100 ms, and again whenever it has doubled |
| four copies at 290 ms | none until 1.5 times the wait that was told, up to 1 s or half of the time that was left |
| a first request is refused if receipts take over 120 ms | in the rush, only if they take over 560 |
| a late notice pings four connections | while receipts take over 65 ms, it sends one copy, 25 ms later |
| each client finds each dead or starved validator by itself | it keeps away from those that were named, for 20 s |
| after the close a held bid asks another validator every 0.5 s | the wait doubles with each that holds it |

**The price is paid against liars.** Six that sit on bids and tell of a long wait hold one for up to 1.1 s, where it was 0.4, and never for over half of the time that it had. No cheap evidence of a slow cluster is beyond a liar's reach: it can
make its own lane's receipts as slow as it likes. A real collapse of honest machines weighed more.
The first form let the wait run until two calm receipts before the close. On loopback that is 60 ms, and `RehearsalTest`'s sitters then cost 7 bids.

### Two starved survivors

The day `starved` gives each packet a cost, three times as much on two validators, and has each validator's ticks wait behind its own packets. Seven others vanish 3 s before the close.
At 18 µs a packet, an even share of the bids would take all of those two machines' time.

| step | what the trace showed |
| --- | --- |
| outlooks from a bid's first request only | A bid that was bounced or copied ignored its outlook, and sent 2.9 requests in a slow cluster |
| laggards judged only against the quorum's tick | While all waited for the starved one, its last tick was the oldest, so it seemed early |
| a laggard is forgotten as soon as it is well | It was well because it had lost its clients, and had them back just when the seven vanished. It now stays named for about 7 s |
| one further notice, and none heeded from a standby | The wait outgrew its excuse, each bid sent four copies, and one went to a starved survivor. Its backlog passed 1 s within a second, and stayed |
| **all four mended** | The backlog stays under 110 ms, and receipts take 90 to 220. In `ClientPolicyTest`, with less time to learn the names, the median reaches 400 for a second, and none is missed |

At 25 µs the day still collapses, with or without standbys and outlooks. The healthy survivors' ports then fall behind too, so notices are late everywhere, and clients ping and dial. A client cannot tell that from dead connections.

## On separate machines

One calm standard day with 1% of late bids, on 21 four-core machines with only AVX2 and little stolen time. It had standbys and the first form of the outlook, and other changes beside them.
None was missed, and the rush wait was 317 ms. 5.0.0 had 589 on an earlier day with such machines.

| seconds before the close | 20 | 10 | 6 | 2 |
| --- | --- | --- | --- | --- |
| median and 99th percentile, ms | 94, 133 | 119, 176 | 146, 218 | 197, 307 |
| the median validator's idle cores | 2.0 | 1.15 | 0.74 | 0.57 |

So the tail is now 40 to 110 ms above the median, and **the median is what stands in the way.** It follows the idle cores. Share work takes half a core in those seconds, down to the sixth that `SpareCores` leaves, and the tunnel's threads
then wait five times as long as they run. Stopping it would buy perhaps 50 ms, for over a second of the results.

Packets did not fall: 48,000 segments a second at the peak, against 46,000. The standby takes what the outlook saves. So a client now sends none once receipts take 120 ms, where that run had 150.
The next real day still filled the tunnels from 4 s before the close, so in the last 8 s the limit is 80 ms. Neither figure was measured by itself, and on such machines the peak then has no standbys.
Mid-day, the end of waves and the standbys together took the core thread from 0.23 to 0.35 of a core, and the segments from 15,000 to 19,000.

## Over real TCP on one machine

`benchmarks/distant-day.sh --validators 7 --scale 0.03 --seconds 20 --burst 3000`, with `STALLS=1.5` and with `LOSS=0.5 JITTER=5`, side by side on 32 AMD cores without AVX-512. 7bd4e54a and 12c80e77 ran in turn, three times each.
Other changes lie between them. The validators had only 15 s of their warm-up, and the host kept two of the new build's runs and one of the old waiting for its cores.

| | before | after |
| --- | --- | --- |
| stalls: the 99.9th percentile in each of the last three seconds, ms | 211 to 310 | 120 to 153 in seven of nine, and 209 and 266 |
| stalls: the rush wait | 357, 688, 341 | 588, 333, 266 |
| loss: the 99.9th percentile in those seconds | 185 to 267 | 188 to 333 |
| loss: the rush wait | 446, 298, 299 | 744, 512, 383 |
| CPU per bid, µs | 2,406 to 2,830 | 2,659 to 3,085 |
| packets, thousands | 401 to 414 | 461 to 482 |

So the standby halves the tail from stalls, for a tenth more CPU and a sixth more packets. **It does nothing for lost packets,** and the rush wait under loss was worse in all three runs. Each of those was the day's first second, in which clients
were still connecting and code was cold, and the cause was not traced. A lost receipt is still found only by the client's timer, which an outlook lengthens.

## The storm of handshakes

The real day on the same machines collapsed, with 234,090 bids missed. Once the wait passed 600 ms, each validator got 1,000 connections a second, and stayed full for 40 s after the close. While it waited for its awards,
a desk dialled 100 times, and a program 30. Each of six callers had a rule of its own for looking elsewhere, and each rule was sound for one client with a dead validator.

So the limit is beneath them all, in `DialBudget`. A sign of a slow cluster is something that works and is late: an outlook of over 400 ms, a late pong or handshake, or a request that is overdue on a connection that answers.
Three handshakes that nobody answers count too. Dead validators alone give no sign, and a quick receipt clears them all, so a liar cannot keep a client from dialling.

| considered | why not |
| --- | --- |
| a cap on unanswered handshakes alone | it must allow eight, for seven dead validators. 40,000 clients' first eight are 15 s of every validator's time |
| failing a dial at once when there is no turn | a reader would run through all validators in a moment, and fail. It waits up to 5 s, as for a slow network |
| the budget at all times, for every client | the exchange's orders must reach every validator just then, and a slow line gives the same signs |

With the budget, and with rarer rolls, the next real day did not collapse. It missed 3,852 bids when calm and 973 with 7 gone. In the latter, 621 were cold commands'. By reading, their handshakes and rolls wait for the sixteenth of the cores that reads keep,
and each dials up to four validators since it cannot tell a busy one from a dead one. TCP's own handshake could tell it that, and is the next thing to try.

## The rules for copies

In the last 90 s a client also gives each request to a *standby*. That second validator holds it unread, and takes it only if the first falls a whole tick behind the quorum.
So a validator that stalls costs its bids two ticks. While receipts are slow, clients send none.

A validator answers at once with a *notice* that it has taken an entry. The notice tells how long receipts now take, and which validators are late in the ticks, so that clients neither add
copies to a slow cluster nor bids to a starved validator. If the notice or the receipt is late, the client sends the same bytes to other validators.
One that finds those bytes in some lane merely waits for that batch's acks, so the copy costs no disk and no share. If the acks are overdue, it puts the entry in its own lane.
A stopped or dishonest validator can therefore delay a bid, but cannot keep it out.

A validator that refuses entries as `closed` has six peers sign that too, for many entries at once, so a late client need not ask any other.

## Connections and lost packets

- **A request waits for whichever connection opens** (`Berth`). A large book used to give 1,024 entries to each validator that it dialled, and a third of those were dead. A first bid went to one of its two handshakes blindly. No day of books has been timed with this.
- **A burst's connections are pinged every 50 ms until its receipts come.** TCP waits 200 ms for a lost last packet, but a later one shows the loss in a round trip.
  A lower `TCP_RTO_MIN_US` would do that for every reply. It needs Linux 6.15, and would resend packets just when a tunnel's queue is long, so it was not built.
- **A burst of 3,000 is not spread wider.** It already goes over all five connections, and costs 30 to 70 ms more than one bid. A handshake takes 45 or more.
