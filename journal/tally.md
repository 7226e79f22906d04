# The tally: little work after the amounts, and no disk before the result

## The problem

Between the last opened amount and the signed result stand 1.5 million entries to rank, dedupe, fund, group, hash and
store. The aim for that gap was 200 ms on 4 cores, in a JVM that runs this code once a day.

## What is signed

The starting design has each shard sign "the root of the revealed list". Three choices made that cheap.

- **Pages, not rows, are the leaves.** A leaf for each row is 3 million SHA-256 calls. Pages of 64 rows are about 25,000
  leaves. The price is that one slot's proof carries its page, about 6 kB. I counted this and did not build the other.
- **A page is hashed in two halves.** Everything but the amount is known at the close entry, so that half (about 85
  bytes a row) is hashed while the opening runs. After the amounts, 8 bytes a row remain. For this to work a row cannot
  hold its final status. It holds a *standing*, and the reader derives `unopenable`, `over_deposit`, `won` and `lost`.
  That was needed anyway: no shard knows who won when it signs.
- **Every page states its lot's row count**, and a lot's result states the total, so a reader can tell a complete set.

Rank order needs no sort of entries. All entries of a batch share a stamp, so sorting the batches is enough.

The first shard certifies no tally of its own. Each of its processes worked that tally out itself and signs only the
result, so a one-shard cluster needs one round of votes, not two.

## Measurements

`TallyTiming`, 1.5 million bids, 40,000 accounts, 2,000 lots, the first round in a fresh JVM limited to 4 processors, on
a shared AMD EPYC with SHA instructions. The machine was busy, and runs of the same code differ by up to 70%. Times in ms.

| version | standings (1 thread) | pages (4 threads) | amounts to the result's statement |
| --- | --- | --- | --- |
| rows as records through the generic codec (92ed3f1) | 401, 458 | 425, 523 | 73, 99 |
| rows written directly, in one pass in rank order with a page open per lot (b8a6f77) | 592, 714, 734 | 146, 234, 245 | 93, 95, 113 |
| rows written directly, page by page, with each key looked up once (kept) | 427, 466, 547, 585, 813 | 210, 229, 250, 373, 386 | 96, 106, 109, 153, 166 |

The last column is the same code in every line, so its spread is the noise. It is inside the aim on one thread, so I
did not divide it among workers. Warm, it takes 40 to 70 ms unless a collection falls in it, so a cold JIT costs about 30 ms and I added no warm-up.

What I guessed wrong:

- I expected the standings to take about 350 ms and the generic codec 200 ns a row. With it, a row cost over 1 µs of
  processor time to fetch, encode and hash. This is the one place where an encoding is written by hand. The tests decode every page and encode
  it again with the generic codec, so the two cannot drift apart.
- I expected one streaming pass to halve the pages again, since fetching a page's rows misses the cache several times a
  row. It was perhaps a quarter quicker, within the noise, and needed a buffer for each lot. I removed it.
- Huge pages made no difference that I could see.
- Caching each key's account does not clearly beat the first version either. It beat the run just before it, which split
  the loops in the same way and had no cache.

The standings are one thread's 0.4 to 0.6 s: about 200 ms reading entries and 180 ms in the slot table. They run beside
the opening. If the opening ever ends sooner than that after the close entry, they are next. Every rule is per account,
so they can be divided by key.

## Rows must outlive a crash

The rows are 145 MiB. Until the settlement, a restarted process can work them out again. After it, the funds that they
were judged against have changed.

| option | cost |
| --- | --- |
| store the rows before signing | 145 MiB through the write-ahead log on the way to the result |
| store only amounts and standings before signing, and rebuild from the batches | about 20 MB before the result, and a second way to make rows |
| settle at once and store afterwards | a power cut of every machine in that second can leave a result that nobody has rows for |
| publish at once, and settle when a quorum of each shard has signed "stored" (kept) | balances and the other shards' rows come later than the result |

I reasoned about these and built only the last. The certificates are inside the settlement, so one dishonest validator
cannot settle early. Rows go to disk 2 MiB for each sync, so a vote never waits behind more than that. A slot is found
through 1,024 index values of 8 bytes a slot, not 1.5 million keys.

## Getting tallies to the first shard

Asking any process of a shard would, while one shard is slow, connect each process to the whole cluster. It is not
needed. The 14 honest processes of a shard share at least 7 organisations with the first shard's 14, so a tally can
cross inside an organisation and be passed on within the first shard. Holders announce and others ask, since with 40
shards and 20,000 lots the tallies come to about 70 MB, too much to push on every retry.

## Checking the rules

`NaiveRules` recounts every deposit at each step and knows nothing of shards. On 400 random days each with one and three
shards, with copies, forgeries, chains of replacements and withdrawals that rank ahead of their bids, both give the same
rows. The design left two cases open. A replacement of a bid that never arrived counts, because that is what the trader
asked for. And it still claims the slot, so two replacements of a lost bid do not both count.
