# A suspension or a revocation reaches open auctions

**The problem.** Up to 3.0.0 both applied only to later listings. A model tester copied a trader's folder, had the exchange change the key and suspend the
account, and then raised a bid from 50 to 4,999 with the copy. The account was charged that. The only remedy was to postpone the auction for all 40,000 traders.

## What a revocation voids

| option | verdict |
| --- | --- |
| Entries after a time that the exchange names | Nobody knows when a key was copied, and a free choice of time is a free choice of price |
| One named key | After a planned change one folder holds two keys, and two open auctions take one each. Naming one leaves the thief the other |
| Every key but the replacement | Chosen. It needs no further argument, and it covers a planned change whose old key turns out to be stolen: the order then names the present key. An auction has at most one key that counts for an account, which lets the book and the tally group by key |

The price is that a trader whose newer key alone was stolen also loses its bids under the older one, and sends them again.

## The deadline

The order's date is the exchange's own word, so it binds only an honest exchange. What binds any exchange is the log: the order must come before the first
cut of any auction with that close. Auctions that close together open one after another, so without "any" the first result could decide a bar in the second.
A settled auction with that close counts too, since its cuts have left the ledger.

Voters could compare the date with their clocks instead. That would refuse an order that was signed in time and waited out an outage, which is the case that matters most.

The client dates the order by the validators' clocks, and by its own if too few answer in 2 s. That estimate stays between this machine's clock and the honest
ones, so liars cannot choose it.

## Going ahead of the cuts

Validators already held cancellations on disk, one for each auction, and let a later attempt replace an earlier one. That is wrong for a bar: the exchange is told to repeat its
command, the repeat is signed after the close, and it would reach nothing. So each attempt is held unless a held one can do all that it can.

Letting each held order block every other on its topic would stop the log when 8 validators hold one attempt and 13 another. They are ordered by date instead: the oldest
is in nobody's way.

A validator's "I hold it" is one boolean. A list of auctions would say more, but 3.0.0's `cancel` could not read it. So it is true only if no auction that closes after the order's date
has a cut yet, here or in a block that this validator voted for.

## Two revocations in one outage

Both are signed at one height, so the first to be logged used to overtake the second, and the key that the second was meant to revoke went on bidding.

| option | verdict |
| --- | --- |
| A holder of the first does not claim to hold the second | Tried first. The exchange still had to come back at the right moment, and a validator that had missed the first promised in vain |
| The second names the first | The client can name only what the validators in reach have seen, so the same promise fails |
| The later date is not overtaken | Built second. With a clock that was wrong by more than the time between the two commands, the second was promised while the first one's key went on bidding |
| A count of attempts, kept beside the exchange's key | A second machine counts from 1 again, which is the wrong clock once more |
| Neither key is admitted | Chosen. No release has logged a revocation, so old logs are untouched |

Validators that hold one order each see the same two orders whichever was given first. So no rule without a clock can admit one of the keys. Revoking both keeps what each
command promised, and it removed two rules: the one about dates, and the one by which a holder of both withheld its word. The price is that the exchange
must repeat its command when the quorum is back, which the command has always told it to do. Leaders still propose the older date first, so with a right clock the second key is unused and
the repeat admits it. With a wrong one it is revoked, and the trader needs a third. Since 5.0.0, [an older date that comes second](bugs/crossed-revocation-ends-working-key.md) does not cross.

An account with no key would have needed a new case in the book, the tally and both clients. It gets a key made of hashes instead, under which nobody can sign.

A stray attempt must not cross a revocation that was confirmed afterwards. So only an order that took effect can be crossed, and the client follows it with a repeat, which
overtakes by height as ever. That costs one more block.

## A thief's flood

After a thief had sent 100,000 entries, the new key's first bid took about 16 s, because its read fetched and checked them all. No rule needs a void
entry, but a trader wants to see what it must send again. So a validator lists only the first 1,024 of a void key, which are the likeliest to be the trader's own.
Letting a bid go before the read ends would have left every list as slow.

## Where it is kept

An account's encoding is fixed by old checkpoints, so bars are a new last part of the snapshot, present only once there is one or a new listing. Old logs lead to their old bytes.
The suspension has a new tag, because an order that 3.0.0's command signs says that open auctions are left alone.

## Wrong guesses

- I gave `Bidders` a growing list of barred accounts, for the book to follow. The book groups by key and needed none, so it went.
- The first version threw when the account had been enrolled after an unsettled auction's close entry, whose frozen bidders lack it. That would have stopped every
  validator at the same block. The ledger's model test found it in 10 of 40 seeds.

**Tests.** `BarsTest` and `LedgerModelTest` for the ledger, `HeldBarsTest` and `LostQuorumTest` for outages, and `RevocationTest` for the thief.
