# The exchange's keys

**The problem.** One plain file listed, credited, paid out and re-keyed traders, and the billing job needed it too. Only a handover could replace it, which the same file had to sign.

## Where a right is checked

| option | outcome |
| --- | --- |
| an order carries the root's certificate for its key, and `verify` needs no ledger | a revocation still needs the ledger, so there would be two checks. Handovers would need new certificates |
| log the order, and refuse it there | the refusal has a proof. But a `read` key, or a revoked one, could fill the log and overtake every topic |
| **`verify` checks the signatures, and `Ledger.wants` the rights** | chosen. Every place that asks whether the ledger wants a command got the rule for nothing, the audit too |

A refusal outside the log loses "each order is decided once": a liar could keep the order until its key is granted, or until two signatures are no longer needed. So a right counts only for orders signed at or after its height.
For the same reason a further signature never makes an order worse. My first draft refused an order with any revoked signer, and a liar could then have stripped that signature from an order that the exchange had seen refused.

An order was named by its signature. With three keys of which two suffice, that gives several names for one draft, so such an order is named by its date and content.
The simulator then found, on 2 of its first 20 such days, a validator that gave all callers of one name the refusal of the first caller's signatures.

## What a thief could do with the rules as they were

Until now, whoever could sign could also do anything else, so no rule had to hold against a signer.

| with a granted key | what stops it | test |
| --- | --- | --- |
| fill the 256 held orders and the pool's 64 with backdated amendments, which go oldest first | a revocation has a place of its own in both, and goes first | `StolenKeyTest` |
| overtake the revocation with a `Drop` on its topic | it is never overtaken. A name is granted once, so a late one can do no harm | `ExchangeKeysTest` |
| log 4,096 orders dated in the far future, after which the ledger takes no order ever again | no vote for one dated a minute ahead, and a revocation is never too old | both |
| have a postdated cancellation held, which then blocks every cut while it gets no vote | it is not held | `StolenKeyTest` |

A root of k of n can take hours to gather, and the thief has minutes. So a key may revoke itself, which gains a thief nothing but the key's end.

## What is left

- A stolen `market` key can cancel auctions. The audit shows that, and nothing undoes it.
- A granted key can overtake a waiting draft of its own role with a `Drop`, until it is revoked.
- A validator that is cut off shows balances to a revoked key until it hears of the revocation, since it cannot tell that from an outage. A liar always could.

7.0.0 ended the rest: [credits and refunds by one key](bugs/one-key-makes-money.md), [drops across roles](bugs/one-key-holds-up-other-orders.md) and [exports from a validator that is cut off](bugs/revoked-exchange-key-reads-on.md).

## Tried on real processes

The manual's steps ran on four validators that shared four busy cores with the commands, once each. The commands about keys took 0.5 to 1.4 s.
A payout of 40,000 rows took 2.0 s to draft, 1.2 s to sign and 2.1 s to send. One of 50,000 rows, the most in an order, took 1.5, 1.0 and 2.4 s beside 400,000 accounts.

In an outage the revocation was reported as held by nobody, since both live validators had voted for an amendment by that key. A thief could always bring that about, so such a vote no longer counts against a holder, and the command says that this one order may still go first.

## The ledger's rules for keys

The ledger holds the root, each granted key with [its roles](../docs/exchange.md#keys), and whether two signatures are needed. An order whose keys may not give it is never logged, so a key with no rights cannot fill the log. Its refusal is therefore the word of 7 validators, and has no proof.
A right counts only for orders that were signed at or after the height that gave it, and ends with the block that revokes or replaces the key. No date plays a part.

Several keys sign the same cluster, date and content, and those alone name the order. So leaving out or adding a signature does not make a second order of it.

A revocation of a granted key is urgent, and is never overtaken or too old. A validator that holds one votes for no order of that key, and always has room for it. The same order under another key is held apart, and so outlasts it.
Validators give no vote to a granted key's order while it is dated over a minute ahead, since the ledger forgets orders by their dates.
