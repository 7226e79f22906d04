# One table of entries

## The problem

Every validator files every entry, so that cost is paid 21 times, and it is paid again at a restart. In 5.0.0 the book, the slot index, the register and the table of heads each
looked up the same things. An entry's slot was hashed into two tables, its key into three, its line into two and its mark into two. A profile gave 5.5 µs and 466 bytes an entry,
where a prototype with one flat table and none of the harder rules took 0.3 µs.

Unless a figure says otherwise, it is one thread's processor time on an AMD EPYC with a load average of 30 to 60 from other work. Such figures differ by a third from run to run.

## The design

`EntryTable` gives each position of a firm batch a row, and each key, line and set a number. It is the only place where those are hashed. The book and the register are columns by
those numbers. One writer fills the table and the book under the book's lock, 64 entries at a time. The register follows on another thread, and reads only rows, never entries.

- **Stamps are kept by batch.** The cut can change one, and the register used to file everything again if it became later. Copies are now compared only once the cut is whole.
- **An entry can have its row before its batch,** for the book of the validator that admits it. The tally sees only filed rows. Nothing may be added once the cut is whole, because
  readers then search the table with no lock.
- **The book knows only V6.** For older auctions a conditional change is a doubt for ever and a mark frees nothing, which holds enough for any outcome. `EarlierBook` then asks the tally's own
  `LotHistory` about the few keys that use either. That replaced a second, incremental statement of those rules. It costs such a key with over 1,024 entries its exact funds until the close.
- **A sweep is judged row by row.** Whether it ends a bid, or parts two entries of a line, depends only on their dates. The first is one pass over the lines' tops. The second is left to the threads that make the pages.

## What each change gained

`benchmarks/FilingSpeed.java`, with 1.5 million entries, times the table, the book and the register together.

| | ns an entry | bytes an entry |
| --- | --- | --- |
| 3a8ab191 | 2,800 to 4,400 | 256 to 298 |
| plain rows (f2292ba1) | 1,700 to 2,300 | the same |
| one table (802a77b3) | 1,200 to 1,600 | 173 to 209 |
| a row, a key and a key's sums in one cache line each (c30235e4) | 1,040 to 1,500 | 203 with a fifth of changes |

On a quiet 32-core EPYC, with a fifth of changes and three JVMs each in turn, that is 2,830 to 3,260 ns at 3a8ab191, 2,280 to 2,810 with plain rows alone, and 990 to 1,270 at d12ab3a2.
The last is 540 to 660 for the table, 290 to 380 for the book, and 150 to 240 for the register.

**It costs the pages.** The old register kept a lot's rows together, and these lie in the order of filing. With first bids, sorting and hashing 1.5 million takes 280 to 650 ms against 220 to 400 with plain rows alone,
and with half changes 550 to 700 against 350 to 420. That is on all cores, beside the opening. A model of the whole close, on a quiet machine, put pages and amounts at 600 to 630 ms against 415 to 450.
Ranking the batches once, so that a lot sorts as plain numbers, came after that, and its gain is within the noise. Gathering each amount once for all passes brought the clearing back to what it was, or a fifth less.

`PagedRows.set` had taken a lock for each word, so that the core could move an idle table's pages while a worker wrote it. Each table's owner now tells `HeapSpace` when no other thread can be writing.

## What was tried and dropped

| idea | what was found |
| --- | --- |
| **The result does not wait for the book** | Once the book needed no lookups it was a quarter of the filing, about 0.4 of a restart's 30 core-seconds. Booking later needs a second mark for every reader of the book. Not built |
| **Rows in blocks by lot** (598d3dc7, reverted in ac8567fe) | I guessed that pages were slow because a lot's rows are scattered. Filing rose from 1,040–1,380 ns to 1,230–1,330, and pages stayed within the noise |
| **The leaf index in the table** | It must find a batch from its arrival, before any slot is hashed, and also rival batches that never get rows. It costs 0.19 µs and 21 bytes an entry, so it stays apart |
| **The table of heads in the table** | Its 64 bytes are written while links are found and read once at the close, so they gain nothing from sharing a row. Only its index of keys repeats the table's, for 0.2 µs |
| **Shorter entries between validators** | On 21 machines the tunnels took 0.58 of a core at 3.9 MB/s and 0.59 at 7.1, both with 16,000 segments a second. At 30,000 they took 0.96 at 3.8 MB/s and 0.79 at 17. Segments cost, and bytes hardly do. Not built |
| **Other lanes' signatures later, under strain** | It would save about 1 µs of 10, and move 6 core-seconds of the fourfold day in front of its result. Not built |
| **An ahead-of-time cache for validators** | See the restart, below |

Wrong guesses:

- That pages would come out quicker from flat rows with prefetching. The first version took 650 ms against 350. The rows were prefetched, but each also read its standing, its batch's stamp and its account's name,
  and on a shared core even a table of 600 KB misses the cache. The prototype had none of those.
- That sweeps could be searched in the table's own rows, to save heap. One account with 750,000 sweeps then took 3.9 s, twice as long as before. The first pass needs only each lot's latest, which has its own array now.

## What an entry costs a validator

Three validators shared four cores at 15,000 bids a second, under a sampling profiler. The least is what the hardware needs for that step alone: a block of SHA-256 in 25 ns,
a copy at 10 GB/s, and a cache miss in 15 ns when ten overlap.

| step, for every entry | µs | least |
| --- | --- | --- |
| its leaf, its part of the tree, and its slot: 13 blocks | 0.8 | 0.33 |
| the table, the book and the register: 5 misses and 200 bytes | 1.1 | 0.10 |
| heads and links | 0.6 | 0.05 |
| the leaf index | 0.2 | 0.02 |
| receiving it, and sending it to one peer, without the kernel's tunnels | about 1 | 0.25 |
| the store, the shelf and the collector | about 1 | 0.15 |
| **together** | **4.7** | **0.9** |

So an entry is five times its roofline, and no single step is more than a quarter of that. With 21 validators, each also checks six other lanes' signatures (1.0 µs for every entry), admits a twenty-first of the
bids (about 50 µs each, so 2.4, of which two thirds is curve arithmetic), and makes shares (about 1.5). That is 9.6 µs, or two cores at 212,000 bids a second, before the ticks and the tunnels take their 1.5 or more.
**By this sum the fourfold day only just fits four whole cores, and does not fit a machine that loses one.** It needs 21 machines to play, and has not been played with this table.

## One account on one thread

After the close, one job decides which entries stand before any page can be made. These are 1.5 million entries of `TallyTiming`, in ms.

| day | before | now |
| --- | --- | --- |
| first bids | 35 to 100 | 35 to 150 |
| ten desks that send 15 books of 10,000 each (`BOOKS`) | 780 to 1,190 | 35 to 120 |
| half are changes, and no account could pay for all that it sent (`TIGHT_FUNDS`) | 500 to 600, with plain rows | 270 to 570 |
| one account's sweeps and bids on every lot, in no order (`SWEEPS`) | 1,660 to 2,080 | 920 to 1,050 |
| one line, in no order (`ONE_LINE`) | not measured | 640 to 800 |

The two floods are a sort, at 0.7 µs an entry at most, and the room bounds how many there are. An account that filled a shard of 9 million could delay the result by about 6 s.

## The restart

`benchmarks/restart.py` keeps the stores of a day whose validators were killed at the close, and times their start.
Five validators had four cores each of a quiet EPYC without AVX-512, and 1.5 million bids in the page cache. These are the seconds from the launch until the last of them, in three runs each.

| | ports open | close entry | all filed | result |
| --- | --- | --- | --- | --- |
| 3a8ab191 | 3.0, 3.2, 3.2 | 4.1, 4.7, 4.6 | 10.3, 11.4, 12.7 | 18.0, 19.5, 21.9 |
| d12ab3a2 | 3.1, 3.3, 3.5 | 3.6, 3.8, 4.2 | 7.2, 7.8, 8.4 | 10.7, 11.0, 12.3 |

**The target of 6 s is missed.** Each build played its own day, and the older left far more shares to make, so only the step to "all filed" is the table's gain. The later one took 38 to 44 core-seconds until
the settlement, of which the compilers had 17 to 20. Four cores have 24 in 6 s, and the first 3 s are mostly one thread's. The work without the compilers and the start is about 15 core-seconds, so the roofline of this design is about 4 s.

A profile of two validators on four cores gave each 33 to 39 core-seconds until the settlement:

| | core-seconds |
| --- | --- |
| the two compilers | 13 to 15 |
| reading, hashing and filing 1.5 million entries | 6 |
| the opening, the pages and storing them | 5.5 |
| the main thread until the ports are open | 2.5 to 3.2 |
| the core's thread. Half of it is charging its own earlier lane's room, which with 21 lanes is a tenth as much | 3 |
| the collector | 1.5 |

- Loading RocksDB, Netty's native libraries and the codecs on other threads moves 0.6 s of work. The ports opened no sooner above, where the later build also has more to load, so that gain is not shown.
- An ahead-of-time cache of classes took 1.2 s from it, and 3 core-seconds in all. It needs a training run for each installation, and a flag: a cache that was trained with the first compiler alone keeps its methods there,
  and filing then took twice as long. With profiles from a full run the optimising compiler did more work and not less. Not built.
- What is left is mostly compiling, and a cache of machine code is the cure. Java 25 has none.
