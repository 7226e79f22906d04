# Key links

## The problem

Opening a bid takes 14 checks of its proof, 14 shares and a combination. That was about 520 of the 1,834 µs that a bid cost, and a shard took bids three times as fast as it
could open them. Following a link takes two hashes at each validator, about 0.3 µs. With one head in 17, the arithmetic's floor is therefore near 520 / 17 + 21 × 0.3, or 37 µs a bid.
[The manual](../docs/cryptography.md#key-links) has the rules.

## Decisions

**Heads go by position, not by slot.** The first design made a slot a head or not, over all its copies, so that liars could not choose between two outcomes. That needs a table of
every slot. But a row already takes the amount at one copy's position, and the cut fixes which copy before anything opens. So the table went. The price is that a spare copy is a
head, and copies were 2% of a full shard. A liar can make heads by replaying bids, but could always fill its lanes with bids of its own.

**A readable bid never links to a write-only one.** The first design missed this. A copy of the key reads the first, and would have followed its link.

**A member checks what an opener skips.** So any combination with a testimony has every final head, and a refill can take one without knowing the other lanes. The same bitmap
keeps barred bids out of exports.

**Witnesses sign the final heads,** and not what their combination covers. A liar could otherwise give everyone a different combination, so that no two signed alike. A head with no
link is still sent as its amount, in 4 bytes rather than 16.

**Each entry has a row of 64 bytes,** so that following links needs no pass over the batches after the release.

**A row has no evidence of its link.** That would mean storing 24 bytes for every bid, and a refill would have to follow all links again. Shares and a row can differ only if the bidder made a
false link or proof, and the export settles that.

**`bad_proof` is no final refusal any more.** Nobody checks a linked bid's proof after its lane's owner, so a liar and the bidder together can make one count. Checking every proof at seven
validators would keep the old promise, and would give back about a sixth of the opening's old cost.

**The brakes and hedges of the opening stayed.** A day without links must be no slower than before, and needs them all.

## When to make shares

This replays the standard day's times, with receipts after 130 ms. It ends with 88,968 heads.

| a chunk waits | shares in all | left at the close |
| --- | --- | --- |
| not at all | 1,323,000 | 13,000 |
| half of the time until 5 s before the close, and at least 1 s | 199,000 | 28,000 |
| nine tenths of that time | 151,000 | 28,000 |
| until the close | 89,000 | 89,000, in 1,462 chunks |

Linking to the newest receipt rather than the oldest saves about 5% of the shares.

## Measured

21 validators and the generator shared 32 cores, and had 300,000 bids in 32 s over shared connections. That fills the machine, so the times are far above a cluster's.

| | CPU per bid, µs | results, s | rush wait, ms | missed |
| --- | --- | --- | --- | --- |
| before links | 3,367; 3,377; 3,274 | 5.5; 6.0; 5.4 | 309; 431; 318 | 0; 0; 0 |
| `--no-links` | 3,365; 3,330 | 6.0; 5.5 | 462; 464 | 0; 0 |
| links, waiting seven eighths | 2,492; 2,433; 2,425 | 3.1; 2.8; 2.8 | 726; 698; 493 | 1,346; 0; 79 |

Waiting seven eighths was a wrong guess. It counted shares and forgot that it does the whole day's chunks at eight times their rate, in the rush. The median wait went from 38 to 88 ms
at 8 s before the close. On a later commit, one run of each gave:

| | CPU per bid, µs | results, s | rush wait, ms | missed |
| --- | --- | --- | --- | --- |
| waiting seven eighths | 2,638 | 3.2 | 1,083 | 0 |
| waiting half, with 8 generator loops in place of 3 | 2,614 | 2.8 | 378 | 0 |

The first of these had a busier host. We took the half, and three runs of that with the usual 3 loops did not bear the gain out:

| | CPU per bid, µs | results, s | rush wait, ms | missed |
| --- | --- | --- | --- | --- |
| waiting half | 2,767; 2,720; 2,616 | 4.8; 4.2; 3.9 | 1,378; 821; 949 | 150; 238; 1,393 |

Their host was busy too, their commit had new ticks and storage, and no run without links stood beside them. So the longer rush wait is not explained. One suspect is the generator, whose
loops now sign each bid as they send it. Another is that with links the cores are no longer full, so that the brake lets share work run in the last seconds.

## What is left

Share work still took about 100 core-seconds of that day, or 330 µs a bid, which is nine times the floor. The hold came 2.0 s after the close, and the amounts 0.7 s later. The likely cause
is each chunk's fixed cost, since a chunk still has 1,024 positions however few are heads, and every validator verifies 14 proofs and 14 signatures for it. That has not been profiled. Chunks
that span more positions where heads are sparse would be the next step.

## Why each rule is needed

Validators cannot see what a link hides, so the client keeps the first four of these rules.

| rule | without it |
| --- | --- |
| The target has a verified receipt. | a refused or late bid would be opened |
| Both ends have one auction, shard and key. | a bid for 15:00 would open at 11:00 |
| The same seed reads both, or none reads either. | a copy of one key would read a write-only bid, or one that takes two keys |
| The link is under the signature, and a slot is signed once. | anyone could void a bid by changing a link to it |
| A link counts if both ends are well-signed bids of one key in the cut. Stamps and funds play no part. | a stranger could void a bid, or a head could appear after its chunk was combined |
| A position that a link counts to is no head. The link at the lowest position alone decides its amount, even if shares of it exist. | validators who hold different combinations would find different amounts |
| Only an entry that opens passes on its link, and what no head reaches is `unopenable`. | a bidder could demand any number of shares after the unlock |
| A set's members get no shares, and open only through their commit. | an abandoned set would open |

These rules go by position, so a second copy of a bid, in another lane, is a head unless something links to that copy. Every amount therefore follows from the cut's bytes and x alone.

Only a key's holder can make a link that is false. It must do so before the close, so that amounts to a withdrawal. It cannot make one body open to two amounts: two keys
would have to agree on the 16 zeros and on the unused bits of both numbers, which takes about 2^86 hashes.

A set's commit links to its last sealed member, and each of those to the one before. Every header has the set's tag, which hashes all the members' salts, so two sets share no key or mask. In a book for some borders 32 of its bits are that hash, which has to tell apart only one key's sets of one millisecond.
