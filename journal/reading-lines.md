# One read gives an account its entries and the time

## The problem

With bids as lines, every command reads the account's entries before and after it writes, and dates what it writes by the validators'
time. The [earlier question](own-entries.md) was made for an occasional comparison, and fell short in five ways.

- It was good only within 5 minutes of the validator's clock. A trader with a wrong clock could not read, and one validator with a wrong
  clock in a bare quorum made the read fail with "check your clock".
- The time took a second inquiry, of 2q - n validators. Six liars among seven could hide that the machine's clock was wrong.
- It covered one key, and only that key could ask.
- A process on a replaced disk answered about an open auction as soon as it voted, before it had fetched the batches back. Its empty
  answer counted towards the quorum. `RefillingTest` now holds those batches back and expects 503.
- An ended auction's index was built on the thread that serves the open one, and only two were kept. Traders read every cancelled listing
  of a postponed auction, so a third would have had the disk scanned for nearly every question.

## A question without a date

| option | why not, or why |
| --- | --- |
| Ask the time first, and date the question by it | a round trip more for every new process |
| Sign the connection's challenge | the same, on each of 14 connections |
| **No date** | the question names its validator and goes to it under TLS, so only that validator could replay it, and it has the entries already |

A pass names no validator and its form is documented, so it keeps its date. The client signs it by its best guess. If 2q - n refuse the date,
it reads the clocks of a quorum and signs again, so only a wrong clock pays for the extra round.

## The time

It is the (2q - n)th highest clock in the answers, each carried forward by the stopwatch from its arrival. The first version took 0.02% off the
stopwatch, so that the time would surely have passed. That was dropped: a date that is too early loses to an older instruction, just as one that is
too late beats a newer one, and the allowance was a certain error of 0.7 s an hour in place of a likely one ten times smaller.

Sleep shows as the wall clock moving against the stopwatch. So does setting the clock, and the two cannot be told apart, so both end a reading.
The TypeScript sealer cannot wait for a new one, and throws. Giving the old reading would have let a later instruction lose without a word.

## Whose entries

An answer covers every key that the auction has taken from the account. A liar could name a key of its own and show entries under it, so the client
believes a key only when 2q - n name it. It does not even note such an entry's slot before then. Slots are compared by their first 8 bytes, and a liar
that could sign entries at will could search for one that hides a real slot.

A validator asks its peers whether its log is current only if the asker's key is not the one that the auction takes, or it would refuse. One that
has missed a revocation has not heard of the next key either, so it can show a thief only what the stolen key has signed.

A suspended account reads nothing, not even its balance. Its owner loses something by that, but a thief holds the same key, and can now open the
account's bids with it.

## Old traders

The question has a new address, and the old one answers 426 with advice to upgrade. Release 3.0.0 asks it before every bid, also with `--force`,
and prints the refusal. Other ways were to change the name of the framed protocol, or to add a field to `AuctionInfo`. Either would have stopped
programs that were written from the wire format and still bid correctly.

## What a read costs

`benchmarks/ReadCost.java`, with four validators and the client on four shared cores. There were 2,000 accounts, each with 37 entries in 37 batches.
The figures are a validator's processor time for one answer, in three rounds. The first round includes compilation.

| the asker knows | from the disk, µs | from memory, µs | one read alone, from memory |
| --- | --- | --- | --- |
| all 37 | 403, 272, 240 | 412, 240, 227 | 0.9 to 1.4 ms |
| 36 | 555, 474, 457 | 412, 402, 396 | 1.6 to 2.1 ms |
| none | 9,083, 8,270, 8,193 | 831, 746, 701 | 3.0 to 3.1 ms |

The index used to read a whole batch from the disk for each entry, which nobody had noticed while folders knew nearly everything. At 8 ms, 40,000 bare keys
would have needed over 200 s of one thread in a rush of 90 s. It now uses the batches that the lanes hold anyway, by weak reference, so that it keeps none
that they have dropped.

If all 40,000 traders read twice in the last 90 s, a validator gives about 590 answers a second. At 230 µs that is 14% of one core. This is worked out
and not measured, and it leaves out the handshakes: a trader now connects to 14 validators where a bid needed a few.

## Sums and skipped books

These extend [the question for an account's entries](../docs/wire-format.md#an-accounts-own-entries). A slot's *prefix* is its first 8 bytes, and its *group* is its first byte. `hasLines` is false in an auction listed before 4.0.0.

An account that knows many entries need not list them all. A question with no groups gets `sums`: a `long` for each of the 256 groups.
It is the sum, over the group's distinct prefixes, of SplitMix64's finalizer applied to `prefix + salt`, all modulo 2^64. Draw a fresh salt
for each question, and then ask only about the groups whose sums differ from your own. Group `g` is bit `g mod 8` of byte `g / 8` of `groups`, counted from the lowest bit.

With `?since=REVISION`, the entries and the sums leave out the members of sets that have a lower revision. The highest revision thus shows the commits alone among the sets, and a book's own then shows its rows.
`&lots=HEX` exempts some lots from that: bit i, lowest first in each byte, stands for the positions that are i modulo 1,024.
Rely on such a read only if that book is whole and its commit has a receipt, and no plain bid or conditional change reaches below it.
`&set=REVISION` exempts one revision too, or none if it is 0. With it, `since` also leaves out single entries, but no commit or plain bid. Such a read tells only of the exempt lots.
