# A bid is a line, and one function says what stands

## The problem

Up to 3.0.0 a bid was a chain: a first entry, and changes that named its slot. To change a bid, a client had to know that slot, so each account's folder rebuilt the
truth from the entries that it happened to have seen. Every way of seeing less was a bug: a backup, a second machine, a first bid that was still on its way. In each, a trader
could pay a price that it had lowered or withdrawn.

The repairs did not converge. They added counts, then dates, then affirmations, then a rule by which an overridden bid took a smaller deposit. The tally needed a tree of minima
for that rule, and the client needed its own copy of all of them.

## The decision

A bid is a line, named by its account, its lot and a number that every machine arrives at by itself. An entry is a whole new value of its line. The validators hold the entries, the key
can read them back, and what stands is a function of the entries alone. [Results](../docs/results.md#the-rules) has the rules.

The function exists once. `Precedence` orders a line, and `LineRules` has the rules for funds and ties over entries that go by number. The tally applies them to its flat tables, and
`AccountLines` to a client's list. An entry is still 326 bytes, since the field that named a slot now has the line, a salt and a mark. [The next layout](entry-layout.md) is planned.

### What orders a line

The hard case is an entry that is held back while a later one is confirmed. These options were argued, not built.

| order by | what goes wrong |
| --- | --- |
| the latest rank | the held entry arrives last, and wins |
| the earliest rank, with each entry naming the one before | liars can give the held entry an early stamp that the second writer's read did not show |
| a count | two machines read the same count and write the same next one |
| a time after which an entry expires | a voter that refuses an expired batch stops an honest lane |
| **the validators' time when it was given** | two instructions that were both given without a read have no knowable order |

The validators' clocks already decide the close, so the last option trusts nothing new.

### What was given up

- **An unfunded change no longer leaves the old price standing.** That fallback made what stands depend on ranks and funds, which a client cannot know, and it charged a
  price that the trader had overridden. Now the line has no funded bid.
- **The affirmation is gone.** An unchanged price is sealed again, and keeps its rank in a tie by the run below it. The run needs amounts, so it is followed after the opening, and only for
  a bid that is at least as high as its lot's best so far.
- **A copy of a key reads that key's bids.** The alternative was a second ciphertext under the account's key. It has the same price, does not fit the entry, and could
  differ from what validators open.

### The salt

The first design derived r from the header and put 8 random bytes in it. A restored virtual machine can draw the same bytes again, and in an outage it uses the same
revision too. With a flat deposit, two prices would then share one mask. So the salt is a keyed hash of the random bytes and the amount. Readers need not know that, and it costs one hash.

### Retired forms, and barred entries

An affirmation or an undated change can be in a cut only if more validators lie than the cluster withstands. The tally must still be total, so it makes them `void`. Treating a count as a very
early revision would also have worked, but would keep a second form of change alive in every client.

A barred entry's row has no amount, and a lot's shares skip it. Its chunk was combined during bidding, perhaps before the bar, so the audit's evidence still opens it. Closing that would mean
combining those chunks again after the close.

## Grouping lines in the tally

`Lines` chains a slot onto its line when its batch is filed, during bidding. Three choices keep it small.

- Its table holds a 32-bit hash and a slot's number for each line. The line's 16 bytes are read from the entry, and only when a hash matches.
- A slot joins its line only once a copy's signature has verified, and lines go by key. So nothing is ever taken off a line: a bar voids a whole key.
- A slot always goes on top, and a line that is then out of order is sorted after the close. Inserting in place would cost the square of a line's length if a sender filed it backwards.

`TallyTiming` ran 1.5 million entries, in the first round of a fresh JVM on 4 cores of a shared AMD EPYC with a load average of about 45. Old and new alternated, three times each. The old tally got the same entries as plain
bids and dated changes. Times are one thread's processor time in ms, lowest to highest.

| day | tally | bytes an entry | filing, during bidding | standings, on one thread | all the work after the close |
| --- | --- | --- | --- | --- | --- |
| first bids only | old | 101 | 1,330 to 1,984 | 61 to 82 | 619 to 1,074 |
| | new | 107 to 108 | 1,855 to 2,318 | 82 to 123 | 546 to 929 |
| half are changes | old | 104 to 105 | 1,019 to 2,002 | 2,443 to 4,468 | 3,473 to 6,406 |
| | new | 108 to 110 | 2,874 to 4,618 | 185 to 246 | 983 to 2,485 |
| the same, with tight funds | old | 104 to 105 | 1,357 to 2,309 | 3,853 to 6,802 | 4,941 to 8,572 |
| | new | 108 to 110 | 2,430 to 4,789 | 1,081 to 1,601 | 1,823 to 2,994 |
| one line, in random order | old | 103 | 774 to 1,464 | 861 to 1,492 | 1,471 to 2,350 |
| | new | 100 | 743 to 1,427 | 3,163 to 5,841 | 4,015 to 7,526 |

A day with changes needs about a quarter of the work after the close, because that work moved into the bidding, where filing takes twice as long. On a day without any, the difference after the close is within the noise.
The last day takes an account that liars help, and is three times slower than it was. It is still no worse than the old tally's day with tight funds, so I left it.

The bytes show two changes together. Lines alone cost 20 to 30 bytes an entry, of which 8 are its revision: the first three days took 130, 126 and 125 while the hash tables were kept at most half full. That brought a full shard close
to its heap, so the tables now fill to seven eighths. With the emptier tables, at a load average of about 25, filing the second day took 2,799 to 3,576 ms.

I first cleared a line's "out of order" bit whenever a new slot went on top. `BitSet.clear` scans down for the highest set bit, which a sender could have made a scan of the whole set for each entry. I saw that
before measuring it. The bits are now only set, and the tops are picked out once.

## The old rules

Audits and refills must reach the rows that validators once signed, so the old walk is frozen in `gavel.protocol.legacy`. It shares the register and the rule for signatures with the new one. It now finds its changes
after the close, where the register used to list them. Its naive model still checks it on random days, and `OldChangesTest` audits an export that 3.0.0 made with counted, dated and unfunded changes, affirmations and a comeback in a tie.
