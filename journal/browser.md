# The board and the desk

## Who serves which page

A page can read what is typed into it, so a bidding page from a validator would give that one validator the amount. The desk is
therefore a process on the trader's machine. It could have served the TypeScript client and let the browser seal. It does not,
for three reasons: a browser cannot pin the validators' TLS keys; the key would be in the browser; and the rules that stop a
bid being placed twice, with the spreadsheet reader, would exist twice. The page only shows what `Trader` says. The wishes of a
preview are sent back as they are, so a file that changes on disk cannot change what is placed.

Its token travels in the address's fragment and then in a header. A cookie is simpler, but cookies ignore ports, so every other
server on 127.0.0.1 would be sent it.

The board asks only the validator that served it. Asking the others would need each one's self-signed certificate accepted in the
browser, and would add no trust, since the serving validator supplies the code. A lot's bids are spread over that validator's
shards, which are other origins, so the first shard relays those two reads.

## No Node.js in the build

`./gavel demo` must work with a JDK and Maven alone. Running Node.js from Maven would put a second toolchain into every first
build. Plain modules with no build would mean no TypeScript and no JSX, and many requests for the curve library. So the bundles
are committed (83 KB of script for the board, before compression), and the lint rebuilds them and compares. The cost is two
generated files that must be rebuilt after a merge. The other two options were not built.

## Writing the client from the page

The wire-format page was written from the Java code, and the client after it. The client's bids had Java's bytes at the first
run of the vectors. The page's first draft, never committed, was wrong in one place: it said that signature checks refuse non-canonical encodings,
where the validators follow ZIP-215, which accepts them. A client built on that draft could have refused a certificate that the
cluster had accepted. It was found by reading; no vector covers such a signature. One author wrote both the page and the client,
so this is weaker evidence that the page is complete than a stranger's client would be.

## What looking at the pages changed

- The plot first had time on its x axis. Bids arrive in bursts, and 600 of them fell into six vertical lines; on a real day four
  in five would share the last 90 seconds. It now uses the order of acknowledgment, which is also what breaks a tie. The first plot was never committed.
- Funds of a million or more wrapped in the middle of the number, so that 5,120,000.00 read as 5,120,000.0 above a 0.
- Held deposits trail the receipts: just after 1,120 receipts the desk showed 800 deposits held. It now reads them again 2 s
  after a change.
- A later look at the dark theme found nothing, and one at the failures found five faults. With its validator silent, the page
  still showed "4 of 4 validators reachable" in green, under two notices that said the same. Before the close it counted down
  without saying that no quorum means no receipt. A cancelled auction showed four steps to come, and its reason ran on from
  our sentence as if it were ours. A 503 for the cluster file showed as a JSON parser's error. A wrong lot number gave the heading "Lot".

All 2,000 results verify and show in 0.5 s. With a processor four times slower and 40 ms of latency it is 1.9 s, which misses
the target of 1 s. The page makes six round trips in a row before it has the result, and that is where to start.

## The TypeScript client of 6.0.0

These points follow on from [its guide](../docs/client.md#typescript).

The sealer needs the validators' time, the account's shard and the listing, which `client.auction` reads for an open auction. It throws at a bid that could not win, because its deposit does not cover it or its quantity does not suit its lot.
Under a credit limit it seals no deposit, whatever you give. On Node.js, sealing or listing 1,000 rows or more uses up to eight threads. On eight cores a book of 10,000 rows takes about 4.4 s, and its list 2 s (`scripts/measure-book.ts`).
It also throws if it knows of another bid with the reference on that lot, or, outside a book, of one on the line that a row gets by its position. It knows what it has sealed and what `client.lines` has read.

`client.lines` reads the account's bids under a quorum's signatures and renews the sealer's time. Call it before a change if others bid for the account, or if the machine has slept.
If an entry was sealed more than 9 s after such a reading, `client.place` first asks for the time again. Should the machine's clock have strayed by over a second, it sends nothing and gives the reason `misdated`: seal the entry again.
If you save such an entry, keep its field `unchecked`. It cannot be checked on another machine or after a restart, so renew the time before sealing one for that.
Each line's `state` is `stands`, `withdrawn`, `unconfirmed`, `lot_withdrawn` or `cancelled`, or `unfunded` if you pass the funds as a second argument. Under a credit limit that reads every earlier book.
It is `invalid` for a bid that the sealer would have refused, unless the key cannot read its amount. While a set lacks its commit, every bid that it may change is `unconfirmed`, until that comes or a later book is set. After settlement, read `client.rows` instead.
If the account has sent over 4,096 entries, it may leave out the books before the latest, and a row may then rank earlier than its `tie` says.

In an auction that takes [an older key](../docs/trader.md#changing-your-key), give the sealer `[thatSeed, ...newerSeeds]`. It then reads what your other machines seal, and the older key alone cannot read its bids.

If you supply your own transport, throw `Unsent` only for a request that never left, since any other may have delivered the bid. Return `withoutQuorum: true` for a reply with the header
`gavel-without-quorum`, so that `client.auction` and `client.lines` throw in place of an answer that may be out of date.
Call `onPart` as each part of a reply comes, and start your timeout anew if it returns true. Otherwise a client on a slow line asks every validator for the same reply.
