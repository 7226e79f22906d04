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
