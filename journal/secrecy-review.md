# A review of the secrecy argument

This review was made by a model that wrote none of the code or the argument. It is a reading and two tests. It is not a
proof, and no cryptographer has seen it. It covers `crypto.tdh2`, `crypto.dkg`, `protocol.opening`, the gate and its
callers, the ceremony and the share route, the ledger, the log's agreement and `core.recovery`. It leaves out the curve
arithmetic, TLS and side channels.

The attacker assumed has 13 validators and the exchange. With one honest vote it commits a block, so the log is treated
as its tool.

## What was wrong

**Seven liars could show a trader a later close than the real one.** The validators' side was sound, and the hole was in
the clients. Both took an auction's id and close from 7 validators that agree, and sealed to that id. They checked that
the listing hashes to the id, and never that it has the close they had displayed. With the exchange, 7 liars could list
an auction that closes at noon and show it as closing at six. Its bids would open, by every rule, six hours before their
owners expected. Both clients now compare an open auction's name and close with its listing. `ReaderTest` has the case
for the Java one; the TypeScript one has no test with liars. The board still shows the close on the validators' word,
and takes no bids.

**The argument's simulator knew too much.** Step 1 gave it the 13 corrupt key shares. But those include what dishonest
dealers give one another, and 8 honest shares do not fix a polynomial of degree 13. It needs only the honest shares, so
the step now puts the challenge in one honest dealer's secret. The price is an assumption that was missing: the dishonest
dealers' constant terms must be extractable from their proofs of possession.

**"Refused and late bids stay sealed" claimed too much.** One dishonest validator that has seen a refused bid can put it
in the cut. Seven can get a batch certified, draw blinded shares of it, and then leave it out of the cut, and the release
turns those into plain shares. The claim is now about bids outside the cut, with a bound for 6 liars and another for 13.

**Recovery's "honest voter" had no bound.** The 13 peers that a returning validator hears share only 6 with the other
voters of a certificate, so with 6 liars none need be honest. The log's page counted a lost disk among the 6. An old disk
counts too, and since it cannot tell that it is old, the rule about 8 peers that are not refilling does not help. Asking
14 peers would mend it, and would stop a validator returning when exactly 14 are up. The docs now state the bound.

**Limits that were not stated.** Against 13, the fastest honest clock is the close. After the close, liars can read
everything while keeping their own releases back. Withdrawn bids are opened. Deposits are public.

## What was tried and held

| attack | why it fails |
| --- | --- |
| a fold whose U is the victim's u | the validator computes U itself from its own checked chunk. The opener chooses only a seed for the weights |
| cancelling errors in a batch of proofs, to pass the victim's u under another label | the weights are secret, and drawn afresh for each batch |
| one nonce in two proofs | the nonce hashes the secret and everything that the challenge depends on. Plain and blinded proofs have different secrets |
| a blind from another auction or epoch | it hashes the auction id, which hashes the cluster's key and epoch |
| an honest validator's sealed blind, logged as a liar's or for an earlier auction | its label names the auction and the validator |
| one id with two sets of reserves or two cuts, on a forked log | more blinded shares under one blind are still made from public values, and the close is in the id |
| an unlock in the log before the close | the gate also reads the validator's own clock |
| a snapshot that pairs the id with an earlier close | a checkpoint needs an honest vote, given only for a state that the voter computed |
| an old honest disk | the blind is derived, not stored. The marks that allow plain shares are written only after 14 releases |
| the share route | it needs the auction opened here and this clock past the close, and computes its labels from that auction's id |
| cancelling, then listing the same id | the ledger refuses it, and on a fork the id still has the same close |
| a dealer's copied encryption key, or a ceremony resumed from an old snapshot | each pad hashes both validators' numbers, and the same seed deals the same 13 shares |
| a second vote in the log after a restart | the view, commit and lock are synced before a vote leaves, and peers report theirs in the same event that registers the new boot |

The snapshot row is the thinnest. `Ledger.restore` takes an auction's id and terms side by side without hashing them
again, so a future path that installs an uncertified snapshot would hand over the close.

## The tests

The first `SecrecyTest` ran all 21 validators in one JVM, so it had no honest process's log or metrics to search. Its
attacker tried what it heard as keys and plain shares only: it never opened a blind, so it could not have used one. Now
the eight honest validators are processes, and the attacker opens every blind that it can, from any auction, and undoes
folds. Each of these ways must succeed when it is handed the matching fourteenth share.

A forgery that is refused may merely be malformed. So the test sends the same forged blocks again with one honest
signature. All 21 logs then unlock, 13 validators release, and the bid must still stay sealed.

It passed on its first run, which proves little, so four rules were removed, one at a time:

| removed | where the test failed |
| --- | --- |
| the gate's look at the clock | it opened after the forged unlock |
| the auction id from the blind | it opened with the earlier auction's blinds |
| the label from a ciphertext's proof | the moved bid was no longer unopenable |
| the check of validators' signatures | the honest logs took the forged close |

`AllOrNoneTest` crashes real processes before their vote for the unlock, before their release, and during it. Its first
run failed through its own fault: it looked for blinds among the commands sent to the leader, and the leader never sends
its own. It has four validators and one shard, and is one sequence of crashes; `BlindsTest` and the simulator try many.

Both tests record messages between validators above TLS, which is more than an eavesdropper gets. Clients' requests are
not recorded, but the bids in them reach that traffic unchanged. The processes run without the Vector API, to start sooner.

# A second review: the changes made for speed

Another model, which wrote none of the code, reviewed the commits from release 1.0.0 (89c0d49) to 291a1ce. It is a reading, seven
new tests and 1,100 simulated days. Again it is no proof, and no cryptographer has seen it. It covers the opening by members and
witnesses, the word on a lane's signatures, receipts from the cut, the voter, the log's locks and probes, the tally's
register, the warm-up, the curve kernel, and every test that changed. It leaves out the client's delivery, the HTTP server's
bounds and the board.

It found no way for 13 validators to open anything early, and none for 6 to lose a bid or make honest validators differ.
It found three ways for 6 to hold up the result, all new since the release.

## What was wrong

**Two liars could stall every chunk for ever.** An opener counted any confirmation of its proposal, asked for or not. So
one liar, a member, withheld its confirmation, and another sent one at once. That made 14 answers, and the opener combined
again with the second liar, who then withheld in turn. No timer ever ran out, so nobody was marked as slow and no honest
spare was asked. The release had a guard against this, which went when openers stopped asking everyone. The tests had
liars who withhold, but none who act together. An opener now hears only those whom it has asked, and asks a replaced member last.

**A limit of 5 s could be renewed.** While every quorum has a backlog, up to 5 s of a wait do not count. Six liars can claim
a backlog, and need only two honest validators with a real one of 150 ms. The limit ran from the last sign of an opener at
work, and each liar could give such a sign. All of a chunk's openers now share one limit.

**So could the wait itself.** Every blind that reached the log restarted every chunk's clock, and six liars could log theirs
4.9 s apart. Only the blind that completes a quorum now does.

`StallingTest` has the three, with 6 liars of 21. Before bb19ab0 each was still sealed after 30 s of virtual time. They now
open within 5, 13 and 8 s.

**The warm-up could end the real validator.** It filled four fifths of the heap with live arrays, in a process that exits
when memory runs out. In a 400 MB heap, 120 MB allocated beside them did run out. They are now held softly, and the same
trial passes. That was a trial by hand, and has no test.

**The argument left out the new messages.** It now says how the simulator makes testimony, and when witnesses speak. The
limit on cache attacks was understated: one fooled witness and 6 liars now convince everyone.

**A replaced bid's deposit stayed held** on a lane that had stopped, from 5d1f5a9. `ReleasesTest` failed on it here, and
8eedcf6 had just mended it.

## What was tried and held

| attack | why it fails |
| --- | --- |
| a share of a U or a ciphertext that came on others' word | a share takes a `Chunk`, which only this validator's own check makes, under labels from this auction's id. Testimony yields `Bodies` and `Fold.Sums`, and neither reaches the key |
| testimony or amounts moved to another cluster, auction, shard, chunk or claim | the statements hash them all, the cluster through the auction id. Amounts name no claim, and need none: every true W gives the same |
| a blinded combination passed off as plain | testimony does not name the form, but each proof hashes the share key that it is for |
| a witness asked before the release | keys and amounts stay unseen in the inbox until the blinds are open here |
| word on signatures for another batch at that place | it names no digest, but is given and used only for firm batches, which are unique while at most 6 lie |
| a witness or member on an old or empty disk | it signs only what it has verified since it started. Stored combinations are verified again |
| a late bid under a vote on the cut | no batch matches that header, since its link is a hash under another name |
| a cut's certificate and a real one at the same place | the real batch lies past the cut and never becomes firm. A validator that meets the cut's first waits for the cut |
| a forged certificate in a batch that the voter does not check | the certified header hashes it. The owner's signature does go unchecked, as it always has in a fetched batch |
| a commit whose lock a returning validator passes over | a commit vote needs lock and body on disk, and of the 13 peers one honest one hands on both |
| deposing a leader with false echoes | an echo speaks only for its sender, and a change of view still takes 14 wishes |
| a secret in a variable-time product | the callers pass Lagrange coefficients, released blinds and checking weights. Shares, nonces and sealing use the scanning tables |
| errors that cancel between a proof's two equations | each has weights of its own. Alone or in a batch, the test is that 8 times the sum is the identity |
| an identity among the points that share one inversion | it is swapped for 1 first |
| the practice cluster | it has its own keys, metrics and store in memory, listens on the loopback, and starts only once the real validator is ready |

The release's export and store still verify (`ReleasesTest`), and the audit uses no testimony. `SecrecyTest` and `AllOrNoneTest` pass.

## The tests that changed

| test | verdict |
| --- | --- |
| `CandidatesTest`, removed | its check that an inherited body survives a crash was lost, and is back in `AgreementTest`. Its check of inherited commands has no subject now: a body must match a true lock |
| `OpeningTest` | as strict. Its counts now cover every receiver. The tests of witnesses passed with the check of signatures taken out, so two were added that do not |
| `MarketTest`, `AgreementTest`, `Eavesdropper`, the liar `BadShares` | stricter |
| `GroupTest`, `SizeProofTest` | as strict. A size follows the new slice, and the largest product fell from 12 to 9 under the same bound of 13 |
| `Timeline` | the same for every fault that could be written before |
| the rest | follow a signature or a name, or only add cases |

## Still open

The two points on the simulator, and the one on votes on the cut, have [since been met](simulator.md#reaching-a-rush-and-liars-who-act-together),
except that nothing searches for new ways to collude.

- Simulated days are too small to reach the 1,024 entries at which a validator gives its word on signatures, so the
  simulator never takes that path. With the thresholds lowered by hand, seeds 710000 to 710599 took 35,197 batches on others'
  word, and every invariant held.
- The simulator's liars act alone, which is why it missed the stalls. Nothing searches for what they could do together.
- Liars can still cost each chunk six more rounds, and can strip testimony so that receivers check in full. That is
  bounded, and has not been timed on a whole day against the 30 s.
- No invariant watches votes on the cut. The simulator checks only the receipts that come of them.
- The warm-up shares the cores with a real auction until 5 minutes before its close, and ends in one full collection.
- The timing test of the kernel was read and not run, since the machine was busy.

# A third review: the API, the metrics and the desk

A model that wrote none of the code read the routes and the desk's server, and called them over HTTP/1.1 on 4 real validators
with 2 shards. The states were open, past the close without a quorum, frozen after the close entry, cancelled, settled,
archived, and recovering and refilling on an empty and on an old disk, where the routes were polled every 10 ms.

## What was wrong

**A refilling process said "not found" of what it had yet to fetch.** It votes, and so answers, once it has a snapshot. Older
listings come later, and until then it said that no such auction was listed, while its own list had it. Shares got a 404 too.
They are now 503 and 204. `RefillingTest` holds a process in that state.

**`/lots/0?lot=1` gave lot 1,** and an address that could not be decoded got the router's plain text, as a 500 would have.

**"Nothing about any bid is public" claimed too much.** One bid took a process's `gavel_store_sync_seconds_count` from 16 to 29,
and its received bytes up by 19 kB against 0.5 kB in an idle second. Any metric of load tells the same, so the manual now says it.

**Three answers were true and could mislead,** and the manual now explains them. Another shard calls a revealed slot `excluded`,
since a slot does not show its shard. A settled auction answers `closed` to any question about a receipt. And `held` was 0 for
50 ms after a recovery. By reading only: a minority that is cut off gives old balances and stages, and may be enough to agree.

## What was tried and held

| tried | answer |
| --- | --- |
| results, rows, shares, batches and chunks before a result, or after a cancellation | 204, 410 or 503, with no data. A bid refused as late was not among its lot's shares |
| fates while refilling | `unknown` until the signed rows are there |
| no pass, another account's, another cluster's, or 301 s early or late | 401 or 403, on balances, blocks and snapshots |
| an unsigned entry with a deposit above the account's funds | `bad_signature`, so it cannot probe a balance. It does show that a key is enrolled, and its shard |
| about 70 bad addresses and bodies, the limits on sizes and waits, a stalled body, and 600 random orders | no 500, and nothing in the logs. An address of 9,000 bytes gets a bare 414 |
| the desk without its token, from another `Host` or `Origin`, and with 30 bad bodies | 401, 403 and 4xx, with no CORS header. Markup comes back as JSON text, and the pages make none from text |

Not tried: HTTP/2, the limits on queues, connections and waiting readers, a partition, and a browser.

# A fourth review: proved blinds, and the opening rebuilt

A model that wrote none of the code read every change to the cryptography and the opening since release 1.2.0 (1e7b277), and
the tests that were replaced along with their code. It is a reading, four new tests and 160 simulated days. It is no proof,
and no cryptographer has seen it. It leaves out side channels, and the proof that a firm batch is in every cut, which has
[its own review](tick-review.md).

It found no way for 13 validators to learn an amount early, and none for 6 to have a wrong amount accepted.

## What was wrong

**The tally could throw at the close, with no liar.** It files a firm batch at its recorded stamp, and took for granted that
the cut could only make that earlier. That was true while every voter acked the record, since an ack is also a claim in its report.
c213d37 dropped the ack where the record met the aim, and its test was changed to match. If the recording header then missed
the cut, the stamp went back to the aim. Seed 17 showed it. A voter now claims the record without signing anything. A liar can
still record an earlier stamp a second time, so the tally also files everything afresh when a stamp becomes later. That costs a
whole filing after the close, which has not been timed.

**The simulator let two kinds of vote through.** A vote counted as timely by when its sync began, so one decided in the sync's
callback, on a batch heard since, would have passed. The voter must now have heard the batch by then. An owner could also
vote for any unknown batch. It must now be on the owner's disk.

**The argument did not cover derived randomness for reserves,** and the limits did not say that the exchange's key alone, with no
validator, finds the reserves of an auction with few lots. In 1.2.0 that key told nothing. [A salt](exchange-orders.md#corrected-reserves) has made that true again.

## What was tried and held

| attack | why it fails |
| --- | --- |
| a liar's copy with a victim's u, to have the release open it | each of the 16 copies needs a TDH2 proof under this blind's label |
| a proof moved to another validator, auction, key or Z | the challenge hashes them all |
| a body that is not reduced, or read by version 1's rule | the proof and the opening reduce it alike, and either reading counts only if it gives Z |
| 2^83 hashes, to log a blind with no right copy | the path for wrong blinds of version 1 takes it, so it costs time alone |
| two proofs of one blind across a restart | the rounds are drawn from the host each time. `GateTest` now checks that |
| an unproved blind in a new block | the pool and the voters refuse it, and a lock needs an honest vote |
| a release of blinds that were checked before the last was logged | the list is compared again, and no blind is logged after the unlock |
| guessing a witness's 63-bit weights | they never leave it, a chunk has one check at a time, and one failure ends the sender's tries until a restart |
| keys prepared for a combination that is then replaced | the preparation is dropped when its chunk leaves the locked state |
| a share of a lane's end that misses the cut | only firm entries are shared, and nothing is sent until the chunk is whole |
| a prefix's blinded shares sent as plain ones | the prefix is used only in the blinded form |
| work taken over, or everyone asked | it changes who asks. Every share still comes from the gate, and every answer is verified |
| folding from 9 signatures | the weights still have 128 bits, and a signature's verdict is the same either way |
| one nonce under two challenges in sealed reserves | the seed hashes the auction id and every reserve, which fix every challenge |
| a changed revision | it is in the slot, so in the label and under the signature |
| a connection's proof or a question passed to another validator | each signs the cluster and the validator, under a name of its own. The proof also signs that connection's nonce |

## The tests that changed

| test | verdict |
| --- | --- |
| the simulator's votes | laxer in the two ways above, and mended. Counting each set of boots is stricter |
| calm bids that wait 3 s | the check is new, and 3 s is the longest straggle. The check on progress keeps its deadline |
| planted bugs that accept a related invariant | as strict. The day must still pass without the bug, and each of those invariants is required alone by another bug |
| two planted bugs on renewed waits, removed | both were planted again by hand, and `StallingTest` fails on each |
| `StallingTest`, `BlindsTest` | stricter. `BacklogTest` and `LiarsTest` have not changed |
| `AdmissionTest` on the disk | as strict for what is still promised. A batch and a notice promise nothing, and a lane's id is new in each boot |
| `AdmissionTest` on slow lanes | the same 500 ms as before. The release after 5 s answers `pending`, which is true |
| `AcksTest` | laxer: it lost the claim on the record. That is back |
| `BiddingTest` | it lost the lone live validator that had failed before. That is back |
| `HttpsServerTest` | as strict. The bound on connections is still checked, and the deaf connection must still be the one to close |
| `LateRepeatTest`, `RestoredFolderTest`, `AccountsTest`, `PostponeTest` | as strict or stricter. The damaged store moved to `TraderFolderTest` |

**A liar whose blind was not logged could offer one false proof after another,** and each took an urgent worker about 5 ms. Honest processes pass on
only commands that they have verified, so one false command now has its sender's commands ignored for 5 s.

## Key links

A reader who had written neither went through the links' code and steps 5 and 6 of the argument. It found no way to open a bid early, to open one that
missed the cut, or to void another key's.

| attempt | why it fails |
| --- | --- |
| a receipt that names another place, so that an honest link voids a neighbour | the root hashes the count, and the quorum signs the batch's end |
| a copy of a bid, or of its link, at a lower position | the copy is a head, and carries the same true link |
| a rival's ciphertext with no valid proof, opened through a link | the link would have to carry the rival's key |
| two restored machines that link one slot in two ways | each link names a position that had a receipt first, so there is no ring |
| a bar that reaches one validator late | bars only grow, none comes after the first cut, and the final heads wait for the cut |

300 random cuts with replays, forgeries, strangers' links, twice-signed slots and abandoned sets opened all 22,770 of the honest key's positions as they should. Seven
real processes took links, sets, two bars and a withdrawn lot. One missed the bars, and all were killed just after the close. Rows, shares and the audit agreed, and the audit passed again after two disks were refilled.

Two statements were wrong, and have been corrected.

- **A bad proof does not always make a bid unopenable.** Nobody checks the proof of a bid that a link decides. Checking would give back much of what links save, and only the
  bidder itself can do this, with a liar's help.
- **Thirteen liars can give one position two receipts.** The argument had assumed one. It needs only that no single key can be guessed.
