# A first bid that arrives late stands beside a standby's later one

**Found by** a model engineer, as a lead while it mended the resending of bids. It is open: one fix was built, and it failed.

**How it shows.** The main machine sends 190 and gets no receipt, while a validator or the line still holds it. A standby sees no bid, and places 50. The first arrives, and 190 is charged.
A bid that is only stored is [held back](slow-comparison-resends-double.md), but this one has left the client.

**Cause.** Changes to one bid are ordered by their dates. Two first bids have nothing in common, and the standby cannot name a slot that it has never seen.

**The attempt.** Each first bid on a lot was sealed as a dated replacement of a slot that every copy can compute, from the lot and the number of earlier bids there. The rules need no original,
so the later bid overrides the earlier with no change to validators. The case above then passed. These failed:

| tried | outcome |
| --- | --- |
| A standby stores 50 in an outage, finds the main folder's 190, and asks for both with `--further` | the acknowledged 190 is overridden, since the stored bytes already say that 50 is the only bid |
| A program changes such a bid by its slot, as the wire format says, and the command line then withdraws it | the program's price stands, since the two name different originals |
| `ChangesTest`, with bids in that form | validators keep no room for withdrawing what came as a change, and the changes after the first are `busy` |
| The walk of the tally over 1,500,000 such bids, on three busy cores | 10 to 13 s, against under 0.1 s, of the 30 s for a result |

The first two lose or charge money in cases that are no rarer than the bug. The last two would hit every trader. So it was taken out.

**Not built.** A flag on a first bid, by which the tally drops the account's earlier ones on that lot, would spare the room and the time. It has the first failure too: once the bytes may be out,
consent to both bids cannot take the flag back. Letting a bid expire would make every bid depend on its sender's clock.

**What a trader can do.** `bid list` on either copy shows the late bid once it has arrived, and either can withdraw it.

**Test.** `HeldChangeTest.aFirstBidThatArrivesLateDoesNotStandBesideTheStandbysOwn` is expected to fail.
