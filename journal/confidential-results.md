# Confidential results

**Problem.** After the close any stranger could read every trader's name, prices and withdrawn curves. Closing the routes is not enough. A trader's proof was a page of 64 rows, which
names its rivals, and the public curve and winners were sums of those rows.

| question | choice | the other way |
| --- | --- | --- |
| where salts come from | a hash of the first sealed reserve, which only readers of the log have | the slot, which is free, but whoever has seen a receipt could then test guesses. Or the bid's key, which most validators never keep, and which a withdrawal lacks |
| the proof of one row | a page with only that row, so fates, proof files and the trader's journal keep their types | a second kind of proof in each of them |
| one curve for all shards | a third pass, upwards only | a curve for each shard. An account's shard is public, so with 64 shards and 200 desks that nearly names it |
| where bulletins are kept | as further pages of the first shard, so storing, copying, archives and exports needed no new code | in the result, which must fit one block, or in a table with a copier of its own |
| who decides access | `Access`, before any route starts. A route that names no audience is the exchange's | each route for itself, as before |
| a whole lot's winning slot and rank | stay public, so that the loser of a tie can check it | hiding them, which a secret salt makes needless |

**Leaks beside the rows.**

- A forged entry under a victim's key got `too_many_bids` before its signature was checked, which showed that the account bids. A confidential auction now checks first.
- Checkpoints were public, and hash the balances. They need the pass now. The last one of a cluster that has handed over stays public, since it proves the handover. A guess at it needs every account's key and balance.
- An empty page's hash could be guessed, and a path's length showed how many rows a page has. So every page is padded to 64 salted leaves, which are sorted.
- Traders carry bids into the next listing of a name, so a cancellation and a plain `list` would have published them. The command refuses that. The ledger does not, since the exchange can read them anyway.

I first took the disclosure from the listing alone. `RefillingTest` showed that a new disk serves rows long before it has the listing, so the signed rows' salts now answer too.

**Cost,** in seconds of one thread for 6 million bids on 8,000 divisible lots under a credit limit. Each is three rounds of `TallyTiming` on a busy machine, the first cold.

| version | filling and hashing the rows | bulletins |
| --- | --- | --- |
| public, which instead hashes for 2 s more during the opening | 0.7, 0.8, 0.7 | |
| a hash for each salt, and a Merkle tree in each page | 5.3, 5.7, 5.7 | 1.6, 1.8, 1.7 |
| salts from AES, one hash over the 64 leaves, and a radix sort for curves. A proof grows by 2 KB | 4.4, 4.2, 3.9 | 1.9, 1.2, 1.2 |
| the same, encoding a whole page before hashing its rows (kept) | 3.8, 3.4, 4.1 | 1.1, 1.1, 1.1 |

All steps after the amounts take 6.3 to 7.4 s, or under 2 s on four cores. A profile blamed `Lot.offeredMw` for a third of the passes, and taking it out of the loop gained nothing: the samples were
the cache misses just before it. A public standard day's hashing and tally took 0.43 to 0.51 s warm before, and 0.42 to 0.57 s after.

**A trader's rows.** `benchmarks/exchange-speed.sh` showed that the slowest step after a close was `bid list`, since every slot came with its own copy of a page and a certificate. With `grouped=1` one proof serves a page, and eight
questions go at once, since each pass waits for the validator's peers. These are seconds, from one run each, on three cores that also ran four validators.

| command | 10 rows | 100,000 rows on 2,000 lots | 100,000 confidential rows on 28,000 lots |
| --- | --- | --- | --- |
| `exchange list` | 1.0 | 3.4 | 8.3 |
| `exchange withdraw-lots` | 0.6 | 0.9 | 1.0 |
| `exchange rows` | 0.6 | 2.0 | 4.4 |
| `exchange settlement` | 0.5 | 1.1 | 3.3 |
| `bid list` | 0.6 | 8.8, from 35 | 14, from 25 on 18,000 lots |
| `audit export` | 1.9 | 8.1 | 13 |
| `audit` | 1.5 | 9.7 | 14 |
