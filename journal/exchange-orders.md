# What the exchange is told about its orders

Five faults of 1.2.0 had one shape: the exchange was told, or left to believe, something that the ledger did not say.

## A read after an order

`exchange ready` called a cluster ready straight after its confirmed handover, and a test failed now and then on an idle
machine. One validator's commit confirms an order, and the others may not have applied the block.

| option | why not, or why |
| --- | --- |
| Confirm an order only once q validators have applied it | With 14 of 21 the other 7 are exactly enough to agree on an old answer. |
| The reader asks q validators for the log's height | It takes 14 connections for each of 40,000 traders, and helps no older client. |
| Each validator asks a quorum before it answers (chosen) | One round trip, and 2n small messages for all the reads of 10 ms. It helps every client. |

The answers carry no proofs, because a read waits only for the q lowest. Refusing reads without a quorum would have been
strictly right, but the exchange then could not find the auction that it must cancel. So such reads are answered a second
late, after the 600 ms at which a client asks others. Only the chosen option was built.

## A cancellation without a quorum

An order waited in memory at one validator, and closing went before orders, so a returning quorum closed the auction. Putting
cancellations first in the leader's queue is not enough: the leader may be the validator that has just returned. Holders
therefore withhold their prepare votes. They cannot withhold them from a locked block, or the log could stop for good.

## Payouts

What a payout paid could be worked out by replaying the log, with no new state, but finding a reference means reading years of
blocks. The ledger keeps a record instead. Old checkpoints must keep their hashes, so recorded payouts are a new instruction,
and a snapshot with no record is encoded as before.

## Corrected reserves

Sealing was random, so a repeat and a correction looked alike. Refusing every repeat would break "give it again". The first
answer took the randomness from the exchange's key and all the reserves, and compared digests. It worked on any machine, and so it also
let a thief of the key try guesses, which finds the reserves of an auction with few lots. Any test of equality that needs only the key does
that. So a random salt for each auction goes in too, kept beside the file that has the reserves in the clear. On another machine a repeat
is refused with the same words as a correction, which is a true answer and changes nothing.

## The heir

A probe before the handover narrowed the window in which another cluster could take the heir, but a handover that was cut
short left it open. The roster now names the predecessor under its fingerprint, and the probe is gone.
