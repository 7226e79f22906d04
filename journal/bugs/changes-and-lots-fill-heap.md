# Replacements, and bids on many lots, ran a shard out of memory inside its limit

**Found by** two independent model testers, one under load and one of the log.

**How it showed.** With every entry a replacement, validators with 700 MiB died at 73% of their limit. With one bid on each of 50,000 lots in three
auctions, all died at a quarter of it.

**Cause.** The 750 bytes for an entry had been measured on plain bids, 2,000 lots and one auction. Class histograms after a full collection, on 3 validators, showed more:

| what was not counted | fix |
| --- | --- |
| several objects for each change, in `Book`, `Register` and `Standings` | `Book` has a second table. The tally reads a change from its entry's bytes, and keeps only numbers |
| 32 places for a lot's first bid, which is 2,304 bytes | blocks are smaller as there are more lots, and a standard day's are as before |
| an object for each key that a liar makes up | the table of keys already had it |
| a lot's name and reserve, about 550 bytes | a lot counts as an entry |
| up to 102 MB of chunks made ready for the blinds, in each auction and whatever the heap | half of the working memory, for the auctions that close next |
| a liar's header with 16 records, twice the memory of a plain one | a header with more than four counts twice |

The first guess for the 270 bytes of `long[]` for each bid and lot was decoded points. Those are weakly held, and it was the prepared chunks.

A replacement of a missing bid then still took 770 bytes. So a chunk now lets go of its checked ciphertexts once it is combined, which saves 88.

With 2,800 MiB, 3.49 million such replacements then left at most 2,390 MiB live in the opening. The standard day's 1.5 million bids, sent steadily over 240 s to
four such validators, missed none.

The tester's script for lots ends as a failed set-up at its default of four auctions on 600 MiB. Nobody runs out of memory, but it wants all 200,000 receipts and gets about 165,000, now that lots take
room. A copy that accepts fewer only if every validator then answers `busy` passes. So does the script itself with three auctions, in the last of which 2.0.0 died.

**Cost.** A witness reads its chunks' bodies from the entries again after the unlock, as a third of the validators already did. An auction that does not close next has no chunks made ready.

**Tests.** `RegisterSizeTest`, `SmallHeapTest.lotsCountAgainstItsLimit` and `HeapShareTest`.
