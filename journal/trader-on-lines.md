# The trader's library on lines

## The problem

The 3.0.0 library had 6,375 lines, most of which guessed what other copies of a folder had done. With [lines](lines.md) the validators
hold the bids, so it was written anew.

## The decision

Everything known of a listing is a set of facts: entries, receipts, refusals and rows. Their sum does not depend on order or repetition.
A view is a pure function of those sets, a plan of a view and a request, and a verdict of the plan and the next view. Only `Command`
does things in sequence. The pure parts are tested without a cluster, 88 cases in about 5 s.

### The folder

| option | outcome |
| --- | --- |
| a numbered file for each write, as before | a lost file is a gap, and a cache that is deleted under a running desk makes two writers disagree on the next number. Each write takes two syncs |
| files with random names | every call must list the directory, so a script's calls take quadratic time |
| **one growing file of checksummed frames** | one sync for a write. A reader skips what is not a whole frame, and notices a replaced file by its last checksum |

Only the last was built. Its first form took a changed length for a write that a crash had cut short, and so hid damage. The length is now written twice.

A note that a listing was read to its end carries the number of entries. Otherwise a cache that had lost an entry would claim to lack none.

### Where it differs from the plan

- **A change waits 1 s for its read,** and 250 ms only near the close. A new process that goes on without a read has no validators' time, and must seal twice.
- **The second read waits as long as validators answer,** and not 1 s. A slow true answer is better than "unconfirmed".
- **A request is dated when it was given,** plus at most 100 ms. Dating it when it was planned let a paused command override a later one from another machine.
- **A request that was sealed without the time, or for a listing or key that proves to be out of use, is given once more by itself.** The first form of this named
  each bid by its line. A test showed it re-pricing a new bid that had taken the line, so it now keeps the trader's own name too.
- **A file places no amount that it does not have.** A row that was replaced before a postponement first placed its replacement, as "finishing the line's last word". The
  output then showed one amount and sealed another. The replacement now goes on waiting.
- **Every request checks what it has overridden unseen,** not only one without a read, since another machine can write between a read and its write.
- **A change to a cancelled listing goes to the present one,** since the trader means the bid and not the listing. A new bid does not.

### A deposit that gives the amount away

A deposit that the trader chose with the amount is a slip if it is at most 5% above it. The check is local and sends nothing, so passing it tells only that
the amount is 5% lower than an observer knew anyway. The listed and flat deposits are exempt, and so are a deposit that a replacement keeps and one that the same
file also puts on a far lower amount. None of those was derived from the amount. A limit of 10% was tried first, and refused a round 1,000 on a bid of 950. No limit catches a trader who always doubles.

### The four remainders

None is ended, and three are now told to the trader when its second read shows them.

| remainder | what was considered |
| --- | --- |
| a further bid with no receipt turns up later | it needs an entry that withdraws a whole lot. Its own folder knows of it, and another gets an alert once it shows |
| the same words stand as a sole and as a further bid | a further bid on an empty lot could take line 1, but then two further bids at once would override each other. The sole bid gets an alert |
| two instructions without a read have no order | in one folder they have. Between two, only the machines' clocks could say |
| a running program's change without a read hits a line that was withdrawn, or taken by a new bid | dating it by the last read would end this, but a lower price would then lose to a script's unseen higher one whenever reads are slow. That is likelier and costs more. It gets an alert |

## What testers found, by root

Independent testers found 26 wrong answers in the library's first hour. The first 16 were patched one by one, and three of those patches made
the next bug. The findings were then sorted by root, and each root got one rule.

| root | what showed | the rule |
| --- | --- | --- |
| building on void entries | after a revocation, a further bid stood twice or came back once withdrawn. A file lost a row, or placed an amount that it did not have. A thief's highest revision killed the line. A repeat crashed | a revocation or suspension leaves a clean slate, in earlier listings too. Void entries are shown, and no plan sees them |
| a line's name changed with the listing | a file from an outage placed a row twice across a postponement | a further line is derived from the first listing that had the lot. A waiting bid that others could not see needs `--further` beside a bid of theirs |
| two last words on a line | after a planned change of key, a replacement revived a withdrawn bid, or took another bid's reference and deposit | the highest word is the last for every purpose. An old key only makes its copy need consent |
| a new date for an old instruction | `bid again` or the morning's file put an outage's price over a later confirmed one. A copy passed for a later word, and an undated one for confirmed | only the instruction itself gets a date. A copy keeps the old one, and the trader is told if it had none |
| a new bid without a read | a running desk's file undid another machine's changes | it is dated by the folder's last read, in a running program too |
| a refusal taken for a word | a replacement that missed the close came back after a postponement. A retry that missed it hid a first try that counted | a refused word says nothing |
| the machine's clock | a clock that was set made an earlier change pass for a later one | it orders only a folder's own words that the validators' time puts within a second |
| a place in the cluster's list taken for fixed | an open auction was forgotten once a later one had ended | auctions are kept by id |

The others were single faults in naming a bid, in a verdict or in a message, and `archive` taking a cancelled listing whose successor was open.

What failed:

- **Treating a revoked key's entries like a cancelled listing's.** It seemed to need no rules of its own, and had six within half an hour. Machines differ in what they
  can read of the old key, so they cannot agree on what a file repeats. The price of the clean slate is that the trader sends a file where `bid again` once served.
- **Letting `bid again` date an undated word,** because its read had shown nothing later. A later word may be in another folder, or the read may be slow.
- **Letting one earlier read stand for consent** to date a running program's new bids by its stopwatch. Now a new bid whose read is slow is sealed twice, which costs most near the close.

Two roots remain. A planned change of key still renames further lines, and needs two rules for an old key's words: consent to copy them, and an end to a thief's highest revision. And an entry cannot say which bid it means to
change, so a change without a read must choose between losing to an unseen price and hitting an unseen bid. It could be sent at the last read's date at once, with its true date stored,
and raised to that by the first resend whose read shows the same bid on the line. That would end the fourth remainder, except when no read succeeds before the close.

## The cost

Milliseconds for one call in a warm JVM, from `benchmarks/TraderSpeed.java` and `OneCallSpeed.java`. Four validators and the client shared 4 cores of a busy
machine, so only large differences mean anything. The releases ran alternately, three times each. A figure is the median of 40 calls for 1 bid and of 20 for 100, and one call for 10,000.

| call | 3.0.0 | on lines |
| --- | --- | --- |
| place 1 | 51, 96, 86 | 83, 90, 104 |
| place 100 | 73, 142, 142 | 132, 158, 164 |
| place 10,000 | 1,829, 2,517, 3,206 | 2,090, 2,893, 3,090 |
| re-price 1 | 52, 56, 70 | 77, 141, 96 |
| re-price 100 | 80, 146, 142 | 99, 180, 132 |
| re-price 10,000 | 1,916, 2,594, 3,402 | 1,796, 3,246, 3,394 |
| re-price 2,000 from as many threads | 639, 1,231, 1,421 | 2,119, 5,155, 3,702 |

A small call pays for two reads in sequence with its write, where 3.0.0 had one beside it. The threads lose most. Not opening a journal that has not changed
brought them to 2,313 in one further run. In that profile 38% of the samples are sealing, one entry at a time and under the folder's lock, because the next plan needs the slot.
Sealing a whole turn's entries together is the next step.

The library has about 5,000 lines with imports and comments, where 3,000 were the aim. The estimate had left out naming bids, previews, slips, verdicts, keys and the folder.

## The random driver on the mended rules

The tester's driver ran twice more on a60a6965, for 300 s each on 4 real validators, with faults and two postponements. On one shard, 2,643 instructions raised no flag.
On two shards, 2,885 raised two. In both, a desk waited 5 s for a read and went without it. It then repeated a further bid that another machine had put on line 1.
One bid stood twice, and one came back after its withdrawal. Both were reported as done, with no alert. That is the known case of a sole and a further bid, but it needs only
a slow read and no outage. A running program that never places an unnumbered further bid without a read would end it.
