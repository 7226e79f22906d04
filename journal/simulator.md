# The simulator

## The problem

The promises are about rare orderings: a receipt a moment before a power cut, a disk replaced while a vote is in flight.
A rehearsal on real processes takes half a minute, shows one ordering, and cannot be repeated. We wanted 100,000 days, each
replayable, within about 100 core-hours.

## Choices

**Real cryptography, no shortcuts.** We expected to need a cache of signature verdicts, or a toy group. We measured first.
With libsodium and plain shares, 200 days took 2.0 core-seconds each. With the vector kernel and blinded shares, and longer
days, 3,000 took 263 s on 10 threads, or about 0.9 (a shared, busy machine, so noisy). That is 25 core-hours for 100,000, so
neither shortcut was built. The savings are a key ceremony for each size, not for each day, and [one check of each blind's proof](#the-cost-of-a-day).

**Judge from outside.** The checks read traffic, answers and public methods. The core was being written at the same time,
and the checks of lanes, log, rows and money came through the change from plain to blinded shares untouched.

**Count votes, not certificates.** A check on the certificates that someone collects would miss a fork that the simulated
liar was too simple to use. So two quorums of votes *sent* for one place are a failure, with every liar counted for both.
The liars then only have to provoke honest votes.

**Search the bytes for secrets.** The simulator knows every key, so it computes each share of each ciphertext and looks for
it in every message. A leak in a new kind of message is then found with no new code. It does not work for the proofs of whole
chunks, whose weights depend on the claim; those are recognised by type.

**Plant bugs by patching the source.** A `Host` wrapper can fake a vote before fsync, but not a cut from 13 reports, and a
switch in the core was ruled out. The test compiles a patched copy into its own class loader. The cost is that editing a
patched line means editing the patch.

## Planted bugs showed where the faults were weak

With faults at random times and ambushes by kind of message, the seven required bugs were all caught within 90 small days.
Two more that we added were not caught at all.

| bug | before | what was missing | after |
| --- | --- | --- | --- |
| no lock in the log | 0 of 90 | Both rounds of votes are one kind of message, so losing that kind never left a lock without a commit. Faults now tell messages apart by their enum too, and an ambush may swallow the step that sprang it | 17 of 270 |
| no catch-up of votes in flight | 0 of 720 | It takes a liar who hides a certificate, then several disks replaced in turn, all before the close. Liars began too late for that. They now smuggle one batch 2.6 s ahead | 2 of 540 |

Offering the rival batch again and again, our first guess for the second, changed nothing alone. The rarer of the required
bugs, in 630 small days: a vote before fsync 27, no catch-up 15, a cut from one report too few 6.

## Real bugs found

Seeds are those of the commit before each fix. 2d216e4 fixed the first two rows, 8eac35b the next three, and ea5cdd1 seeds 474 and 1618.

| seeds | bug | fix |
| --- | --- | --- |
| 10 of the first 200 | A process that learned a tip two batches ahead forgot the stamp of a batch that it was checking. It took that for a lost receipt and stopped itself | The batch keeps the stamp that it had |
| 41, 128 | A chunk's combination was stored and never synced. Peers are served from the store, which need not show such a write, so those who had missed it asked for ever | Sync it |
| 451, 568 | **Data loss.** A new disk counted as refilled once it had the open lanes. Replacing disks in turn, just after a settlement, destroyed every copy of the revealed rows | `refilling()` waits for results and rows |
| 34 | **Data loss.** An old disk never counted as refilling at all, so the next could be wiped before it had fetched its batches, and a batch in the cut was gone | `refilling()` is true after every start |
| 525, 907 | Our own fix above deadlocked. Rows may need a quorum, restarted peers would not vote until enough others were refilled, and the refilling one was waiting for rows | Two signals. Peers are told once the lanes are whole, which needs no quorum; only the operator's signal waits for rows |
| 474 | A new disk took a snapshot only when 2q-n peers offered one. With q up and some of them new too, fewer have one | After 3 s with no block, one offer will do |
| 1618 | A disk counted as refilled without the body of the block that it was locked on. After all were replaced the log had a lock and no body, and stopped for good | `refilling()` waits for that body |
| 129687, 190088 (at cea9452) | **Data loss.** A new disk took over its peers' votes in flight, asked once for those batches, and counted as refilled without them. A liar held the certificate back while disks were replaced in turn. The cut then named a batch that nobody had, and the auction never settled | It asks until it has them, and `refilling()` waits for that (5a01ec5) |

Five of the eight are about what "refilled" means. The design tolerates disks "lost and not yet refilled" without saying what
a disk must hold again, and each part of the core had its own answer.

The last passed 8,000 days and showed only in the long run. Its one request was usually wasted too, since lane messages are
dropped until recovery ends; that went unseen because an honest owner's certificate follows at once and brings a second fetch.

The fix has a price. A liar can sign a header and give nobody the batch, and a process that starts cannot tell that from a
certificate held back. It then reports that it is refilling until that lane moves on or the cut is logged. It votes and serves
all the while, and its peers' recovery does not wait for this, or seeds 525 and 907 would be back. We considered, and did not
build, ending the wait once q-1 peers say that they lack the batch. An empty reply does not name the batch, and the replies
come at different times, so each holder could be asked just while its own disk is empty.

## One invariant was wrong

At first nothing that opens a bid could leave a validator before *its own* clock passed the close. That failed 5 of the first
200 days, when an opener with a slow clock combined and passed on other validators' shares. It had added nothing: anyone could
have combined them. Now a share waits for the clock of its maker, whoever sends it, and a key for a quorum's clocks.

## Longer fuzzing

Three Jazzer processes ran `FuzzTest` for 301 s each at 5a01ec5, each from its own random seed: 15.7, 15.7 and 14.0 million
inputs, 45.3 million in all. They found nothing. That is a quarter of a core-hour at most, on a busy machine.
At 82cc27a one process ran 79.7 million inputs in 25 minutes, and found nothing either. Nor did 57.3 million in 20 minutes at 3a8a504.

## The lock whose body nobody had

It was first noted by reasoning and left open, in the belief that it needed votes held back on purpose. The second sweep
of 100,000 days met it once with no liar at all (seed 376443 at 754bb00). Two validators voted for a block and had their
disks replaced. A third, which had missed their new boots, voted two seconds later, made the lock, passed it on and lost
its disk too. The log then stood for good.

The first fix (9b97379) copied what the lanes do: peers handed a returning process every body proposed for the next block,
up to 16 and 24 MB. A review found that one liar defeats it. Any old order is a valid body, the oldest bodies were handed
on first, and so 16 replayed orders from validator 1 would fill a returning process's list and crowd out the real one. It also
encoded, hashed and verified all of them on the core thread, and sent them on the connection that carries votes.

A larger limit would only move the hole. A lane needs every batch that could be certified, since its certificate is final.
A lock is not final, and nothing is lost if it is passed over, as long as nobody has sent a commit vote on it. So a lock
now binds only a process that has its body, and a returning process takes one lock, with that body, hashed by a worker.
There is no list and no limit. Locks that wait for a body are kept for each sender, or a liar's later one would hide the
one that binds a validator whom the quorum needs.

## Two more, found by reasoning

- **A vote in flight past its owner's limit of 32 lanes** was not inherited, and the process still counted as refilled.
  Inheriting it regardless would let a liar fill every returning process's memory. The process now refuses it as before,
  cannot vote in that place either, and reports that it is refilling until it has the cut's batches.
- **A withdrawal in a stalled tip** freed its deposit in `held`, although the cut could leave it out. The new test read 0 where 7
  was due. Our first fix (5d1f5a9) never freed it, and `ReleasesTest` failed: its cluster had stopped just after a replacement's receipt, and
  both deposits stayed held. The deposit is now freed once a quorum's comparisons of heights show that they hold the tip, which is
  what a receipt shows too.

## Reaching a rush, and liars who act together

A review found that no simulated day reached the 1,024 entries at which a validator vouches, and found by hand three stalls
that the simulator had missed, because each needs several liars with one plan.

**Lower the thresholds, not raise the load.** A day has about 140 entries and costs about a core-second, so days of many thousands
were not tried. One divisor for all sizes was dropped on paper: they run from 32 to 32,768, and a burst must shrink 16 times where
"far behind" must shrink over a thousand. The `Host` now gives each of eleven, and the simulator draws each alone. Vouching shows
in the traffic, but trusting does not, so the core marks its paths. In seeds 2001 to 3383 honest processes took 55,532 batches on
others' word, on 716 days, and skipped the beat 1,464 times, on 274. Those 1,383 days took 0.8 s each on one thread of a busy machine.

**Four schemes.** Each was judged by whether it catches a planted bug. The days are those tried in order, among the kind named.

| planted bug | caught on | of |
| --- | --- | --- |
| one voucher too few | 3 | 20 days, all but one with a cabal |
| a word past a bad signature | 2 | 19 days of any kind |
| one witness too few; a witness counted twice | 3 each | 5 days, all but one with `false_amounts` |
| a vote on the cut for a batch past it; for another stamp | 29; 34 | 36 days of any kind |
| the first stall, an opener that hears the unasked | 3 | 5 days, all but one with `relay` and two liars |
| the second and third, waits that liars renew | 3 each | 10 days of 14 of 21 with `take_turns` |

Two guesses were wrong. We expected too few witnesses to give a wrong result. Mostly the validators took different amounts and
signed no result at all, so that test accepts either. And we expected the 30 s deadline to do for the first stall. The patched days
did spin, and three had not reached it after 200 s of real time, so an opener's 101st round on one chunk now fails the day.

The last two stalls need an honest validator with a backlog, and simulated jobs are too short to build one. On those days a third of
the machines simply report 200 ms. With the real code, the slowest of 35 such days of 14 of 21 had its results 16 s after healing: two waits of
5 s, and then about 2 s for each of three auctions.

## Questions that fell in step

Seed 960016653 at 79e2e59, which also fails at 82cc27a, had no liar and never closed. Of 4 of 5, two processes had new disks, two had
restarted, and the fifth stayed down. The restarted ones waited for a refilled peer, and the new disks for one batch that a
restarted one was ready to serve. In 30 s each asked for it about 300 times, and never of that peer.

All requests took the next peer from one counter. The fetch ran ten times a second and the comparisons of heights at fixed ticks between, so the
holder always fell to a comparison. We had met this twice before, and each time gave that one caller a random peer. That was the wrong depth: nine
calls still shared the counter. Now each question goes round from its own last peer (3a8a504), and the counter only spreads new ones.

A random peer for all would have been less code. By arithmetic it has a long tail: with one holder and six liars who stay silent, one
fetch in twenty meets more than 19 silences first, at up to 3 s each. Going round meets at most six. So chance is kept only
for the three callers that have no place to remember a peer. The same seed now has its results 1.9 s after healing.

## The sweeps

| commit | days | failures |
| --- | --- | --- |
| cea9452 | 93,600 finished of 100,800 | seeds 129687 and 190088: the lost batch of a vote in flight |
| 754bb00 | 82,720 finished of 100,320 | seed 376443: the lock whose body nobody had |
| 9b97379 | 101,480, seeds from 300000, a tenth of them 14 of 21 | none |
| 8f9c92b | 14,530, seeds from 1000001 and 3000001, the first with lowered thresholds and cabals | none |
| 97c0d2c | 124,234, in 481 runs with seeds from 3000000 to 3709999 | none |
| 82cc27a | 72,362, seeds from 920000000, 930000000 and 940000000, a tenth of them 14 of 21 | none |
| 31038c2 | 30,000, seeds from 950000000. Only a name and a method differ from 82cc27a, and 40 replays matched message for message | none |
| 79e2e59 | 50,000, seeds from 960000000 | seed 960016653: the questions that fell in step |
| 3a8a504 | 100,000, seeds from 970000000, a tenth of them 14 of 21 | none |

The first two bugs showed about once in 50,000 to 80,000 days. The last came after more than 300,000 clean ones, so a clean sweep does not rule out another.

## A long sweep of ticks

A sweep of 100,000 days at be27cfc **did not finish**, and printed no count. From its processor time, 35,000 to 50,000 days ran.

| what it found | cause | change |
| --- | --- | --- |
| about 120 days never ended | the checker gives `Voice.choose` a vote from every boot of every validator, and the search is exponential in those | stopping when too few validators are left was not enough. See [below](#the-search-for-a-quorum) |
| seed 34200 threw at the opening | a ledger that jumped to a snapshot appended the blinds that it already had | they are replaced, and `LedgerTest` has the case |
| seven seeds, such as 43397, answered `Pending` on a calm day | with slow disks, a lane's first batch took the peers' silence for being cut off | until its first receipt, a lane allows for its own disk's time |
| seeds 16908, 33603 and 44541 failed `receipts-are-revealed` | the check was wrong. The cut was logged and had the batch, but a later ack was held against earlier reports | after the cut is logged, only cuts are checked. A model that did not write the change confirmed that no real loss escapes it |

All eleven seeds now pass.

## The search for a quorum

Voices that agree are an independent set in the graph of disagreements. A liar's claim about another's boot has no proof, so
liars can draw almost any graph, and no polynomial method is exact. The old search tried dropping each end of each
disagreement. A validator has one voice from each peer, so liars could drive it to 2^(n-q) passes over all pairs: 128 at 14 of
21 and 1,024 at 21 of 31, for every vote that came. A client never could, since it checks exactly q voices.

`QuorumSearch` first takes voices in order, which is the old first try and nearly always enough. Otherwise it compares each pair
once, drops any voice whose rival excludes nothing more, and branches on the most disputed one that is left. Dropping alone
settles an honest history of boots, and liars who each dispute one validator. `VoiceTest` compares it with trying every subset.
A heuristic that drops both ends of a disagreement was rejected on paper: with exactly q honest validators up, one liar would stop it.

A day that spins inside one event now fails with its seed and its stack after five minutes of CPU time. A limit by the clock
would fail days on a busy machine.

## A vote clock that is not inherited

`ranks-follow-time` failed only when n-q+1 validators voted too early for one batch. That takes a lost disk and a clock set back
on each, and about 60 likely days had missed it. The check now also holds each validator to the rule that the promise rests on.

| planted bug | caught on, of days with lost disks and clocks set back |
| --- | --- |
| nothing of the vote clock is inherited, as in the design's model | 31 of 120 |
| only the latest acked stamp is not inherited | 1 of 150 |
| the same, with all ticks swallowed after some acks | 0 of 200, so that fault was not kept |

The second shows only between an aim's receipt and the next votes, which move every clock past it. `HostilePeerTest` has that case.

## The cost of a day

In a profile of 300 days, two thirds of the time was cryptography and the checks took under a twentieth. Proofs of blinds were
30%: every process checked each one, and a `bad_blind` liar made a new one at each resend. A program now remembers its last 1,024
verdicts on them, which the processes of a simulated day share, and the liar keeps one for each peer. They are now 3%.
On a 4-core machine of its own, 342 days then took 983 core-seconds with the compiler's warm-up, or 80 core-hours for 100,000.
Signatures are the largest part left, at 21%. Remembering those too would put a lookup on a validator's busiest path, so it was not built.

## Sweeps while the bid path was made faster

Short runs of new seeds, from 1000001, followed each change from 22cb77e to 7f0782c8. They finished 10,458 days and found
[two faults](tick-review.md#the-second-review). One hung five days of a run that was then stopped, and the other failed four, all of 2 of 3.
After both fixes, 3,865 days passed, and so did 1,500 chosen for being 2 of 3 or 3 of 5.

## A sweep at 96d048de

92,206 days ran, and four fail `receipts-come-in-time`: seeds 10068084 and 10260357 (quiet peers taken for a cut-off), and 10182342 and 10268205
(split acks asked for again too late). e23403df fixed all four, and 7,711 further days passed on it. It then broke `ShardCostsTest`, through
blocks that are fetched while their push is on the way (fixed by ca5da4ba and def4d9a1), and `sixThatRefuseFalselyCannotKeepTheBidsOfAnOutage` failed, which was not diagnosed.
All three commits were reverted, and came back in 3.0.0 once [that was understood](bugs/false-refusals-use-up-an-outage.md).

## Scripted days for the planted bugs

Each planted bug used to have a list of seeds that had caught it. Some needed one day in several hundred, so any change of timing made the test search, and it went from 185 to 575 s.
Most bugs now have a scene: a small, calm cluster with a script, such as "three vote for a liar's batch, one loses its disk, and nobody may fetch it". The invariants are
the simulator's own, the symptom is the same, and the same day must pass without the bug. No seed is kept. The test takes 239 s on four busy cores, and three quarters of the bugs were caught on
their first day. The slowest needed ten.

The price is that the test no longer shows that *random* days reach those windows. "A deposit for an overridden bid" also changed the bid's status, which
another invariant noticed first, so it now leaves that alone. "An unlock before the whole cut is combined" needs slow shares, since a calm day has them all before the log has the unlock.

## Audits, the share route and links across auctions

Three rules had no planted bug, because no day could have shown one. Each auction had a linker of its own, where a client has one for all. Nothing fetched a validator's shares of a lot, and nothing audited its evidence.
Now a day has one linker, and `EvidenceWatch` opens each settled auction again from one validator.

Its first version failed seed 84100039, and was wrong: that validator's clock had been set back before the close, and a validator rightly gives no share then.
"A badly signed commit that counts" was not caught on days with no liar, since honest validators refuse forgeries. So its scene has one.

Two parts of the rules of sets still have no planted bug. The cast makes one entry for each place in a set, so rival members and several commits are left to `SetRulesTest`.
And the client's wait for every member's receipt is in code that the simulator does not run, so it is left to the histories in `books.txt`.

Seeds 84000001 to 84020000 all passed: the first 18,000 on aa9cca7f, and the last 2,000 on be663242 with these checks.

## The last days of 6.0.0

Seeds 4300000 to 4319999 ran at a0b84c4b, and all but two passed. On 4304258 and 4316747 a machine that was said to be gone ran on beside its spare, and `ranks-follow-time` held one's vote to the other's receipt.
The first was traced to [a fault of that check](changed-tests.md#two-machines-of-one-validator-and-the-vote-clock), and both pass with the mended one. The product has not changed since.
The simulator does not play datagrams, and never adds a removed shard again. A search with 26 threads grew to 73 GB, which its default heap allows, so these ran as thousands with `-Xmx14g`.
