# Orders have places and turns by key, and urgent ones rank by date

## The problem

Testers showed seven ways in which one order spoiled another. Held orders shared 256 places and pooled ones 64. Any held order went ahead of any cut, the oldest first.
And an urgent order took its rank from whatever height a validator could prove in an outage. Each earlier mend had been an exception for one kind of order.

## Places and turns

| option | outcome |
| --- | --- |
| keep one more place for cancellations, as revocations of keys had | not built. Suspensions and credits would be next |
| strict priority: bars, then amendments, then the rest | not built. A stream of suspensions would then starve the market |
| places for each key | not built. One root key gives all kinds, and its amendments would still crowd out its cancellation |
| **places and turns for each *source*: the keys that count for an order, and its kind** | chosen |

A leader proposes a key's revocation first, then the cuts and settlements that no held order races, then the order whose source has waited longest.
Beside a stream that keeps 20 orders waiting, a cut, a settlement, a credit and a listing each take at most 4 blocks in `FloodedOrdersTest`.

The leader's choice was only half of it. Voters withheld their votes from a cut for any held order that was dated before its close, even an amendment of another auction, or a bar that an earlier shard's cut had already made late.
Neither ever became overdue, so a backdated stream held the cut for good. An order now races a cut only while it can still reach an auction with that close.

Changes of lots go ahead of their auction's cancellation, so a stream of them kept that waiting until the close. A holder now takes no more once the log has moved since the cancellation came.

A first plan let held orders into the pool past its limit. Amendments that replace each other would then have grown it without bound, so the leader reads both, and the pool only spreads them.

The ledger's memory was a third way in. It forgot the order with the earliest date, and then refused all that was signed before that one's block. One backdated order thus ended every waiting order and draft.
It now keeps the last 2,048 blocks' orders whatever their dates, and takes an early date if the height shows that the order is new.

## Rank

| option | outcome |
| --- | --- |
| wait for a quorum's height | not built. The revocation that matters comes in an outage |
| rank every urgent order by date alone | not built. One order from a fast clock would keep out its topic's urgent orders, and a draft would never lapse |
| **a second form, `AtLeast`: its height can only raise it, and above that its date decides** | chosen |

The same test says whether a key had its right when it signed, since a height of 0 also came before every grant.
`StaleHeightsTest` gives three orders in all 15 interleavings of giving and logging, each with a true height or 0.

Two revocations used to leave an account with no key whenever both waited out one outage. The later date now stands, unless the dates are within 2 s. A draft lapses, and crosses nothing.

## What needed the edition

Two keys for credits and curtailments, the refusal of an amendment that wins no lot, the end of crossing for drafts, the memory's two rules, and the limit on recalls. `AtLeast` and the new `Drop` are in no older log, so they need none.

## The cost

- A date can be wrong if the exchange's clock is, fewer than 7 validators answer, and one of those lies. Two orders of one outage can then stand in the wrong order.
- A grant that was drafted long before it was logged covers urgent orders from its draft's date on.
- A key with the role can still delay a result by 10 s, with bars or amendments that it dates before the close. Nothing tells those from timely ones.
- Memory for waiting orders grows with the number of keys that flood at once, by 4 MB for each kind of urgent order and one order of each other kind.
- The simulator still signs every order with an exact height, so only the core's tests have `AtLeast`.
