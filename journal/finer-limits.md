# The finer limits of 4.0.0

The manual had grown to 51,000 words, and its readers could not find their own tasks among the bounds that only a hostile peer or client ever meets.
These tables were moved here from it as they stood at 4.0.0. The code has today's values, and [the finer rules](finer-rules.md) has the same for the protocol and the store.

The table of all the core's timers was dropped, since it was a copy of `Timer.java`. [The limits](../docs/limits.md#timers) keep those that a client or an administrator can observe.

## Faults in the opening

Between the close and the cut, a likely member checks and shares what is already certain of each lane's last chunk. In a quiet
lane it begins in the last seconds of bidding. It sends nothing until the chunk is whole. After the close an opener
also invites the other validators, who share only when they would be idle. Its members are then the first 14 to answer, and it tells the
rest to stop.

Where bids carry links, a chunk waits, because most of its heads will yet get one. It waits for half of the time until 5 s before the close, and at least 1 s. The oldest go
at once if over 131,072 heads are waiting. A validator answers `busy` to new bids while [more heads lack shares than 14 can open in 20 s](../docs/sizing.md#the-limit-for-one-shard).
A chunk that was combined before one of its keys was barred is combined again without that key's entries.

| fault | what happens |
| --- | --- |
| an opener is dead, slow or stalling | each chunk has its own order of validators, and each starts when those before it have had a turn. The silent get none. A turn is 250 ms (2 s before the cut), or five long jobs on a starved machine, and three times that while the next validator is busy. A sign that the chunk has been begun adds one turn, once, and no message moves the deadline again. Time in which every quorum has a backlog does not count, up to eight times that backlog and at most 12 s |
| a member is silent or slow | once half have answered and it has had at least as long again, the next validator in the chunk's order is asked too, unless its own backlog is over half of the wait so far. The opener passes over the slow one for 4 s |
| a witness is silent or slow | after a quarter of a turn, the keys also go to a validator that has answered everything |
| a validator is far behind the rest | its heartbeats say so. It is asked last, and the next in order opens its chunks |
| a member shares and does not confirm | a spare shares and confirms. If it is first, the opener combines again with it. The opener hears only those it has asked, and asks a replaced member last, so each liar costs it one round |
| a lane's seven checkers are slow | after 500 ms the others check its signatures themselves. Outside a rush they do not wait at all |
| wrong shares or proofs | the combination fails. The opener folds each member's shares, finds who lied, and does not use them again |
| wrong W, testimony, keys, amounts or shares of the blinds | the receiver's check fails, and it ignores that sender for this auction |
| a wrong blind | the log refuses it, and its validator is no member. One in a log of version 1 shows when the blinds open. Chunks that have it are combined again into K, from the other blinded shares and from plain shares of validators whose blind missed the unlock |
| amounts do not arrive | the same rule, with turns of 100 ms: the next validator in the order computes them once it has an idle worker, and in the end each one itself |
| a validator missed everything | it fetches the batches, each W with its proofs and testimony, and 14 releases, from any one peer. It shares only the chunks that have no W yet |

## What the tests of the cryptography show

| test | shows |
| --- | --- |
| `Tdh2Test` | 13 shares open nothing, also with a repeat or number 0; a moved label, a changed byte and a forged share are refused |
| `SealedScalarTest` | a proof holds for one image, label and key; a maker can spoil one copy and not all; two proofs share no round |
| `CeremonyTest` | each fault is blamed on its maker, a dealer with 15 commitments included; loss and restarts change nothing |
| `GateTest` | each rule of the gate, and fresh rounds when a blind is proved again after a restart |
| `SealerTest` | only its own key reads a bid back, and never a write-only one; two bids share no r, mask or nonce, even from the same random bytes |
| `LinksTest`, `LinkedOpeningTest`, `BarredBidsTest` | each rule for links and sets, in any order of filing; nobody helps to skip a head; a barred bid stays sealed |
| `HeaderSecrecyTest` | without the key, a header confirms no guess at an amount or a reference, and matches none on another lot or day |
| `ReserveSealingTest` | no randomness is shared between lots, corrections, auctions or exchange keys |
| `OpeningTest`, `LiarsTest`, `RestartTest` | each row of the table of faults |
| `EvidenceTest` | a testimony holds only for its own chunk, and an auditor opens the cut from stored evidence alone |
| `StallingTest` | 6 liars who take turns at withholding, at looking busy or at logging a blind delay an opening by under 5 s |
| `VouchersTest` | a liar's word on signatures is not enough, and an honest one stops at a bad signature |
| `BlindsTest` | after any crashes the traffic opens everything or nothing; missing blinds, and those of version 1, right and wrong |
| `SecrecyTest` | 13 validators and the exchange, against eight honest processes, open nothing: from the traffic, by replay, through an earlier auction or by a forged close. No amount is in a file, log or metric. Any kind of fourteenth share opens |
| `AllOrNoneTest` | real processes crash at each step around the unlock, and the traffic opens nothing until it opens everything |

## Load on one process

A refusal as `busy` comes with a hint to retry after 100 ms. The *free heap* is what the auctions in memory leave, at 700 bytes an entry, and at least an eighth.

| what | limit | past it |
| --- | --- | --- |
| entries, and slots, on their way to the core thread | 32,768 and 8,192 | The connections that sent most get `busy`. |
| entries that wait for their check | 32,768 | The senders that sent most get `busy`, and at twice that everyone does. |
| checks for senders whose entries are mostly forged | 500 a second for all of them together | The rest of their entries get `busy`. |
| slots and late entries that wait for the cut | 2,048 for each known connection, and 16,384 for all strangers | A question is answered at once, and entries get `busy`. |
| slots that are not found and wait, for up to 3 s, until the process has every entry with a receipt | the same, and 65,536 in all | The question is answered at once. |
| entries in requests whose refusals wait for a quorum's word | 32,768, and half as many for strangers | The refusal becomes `busy`. |
| old batches whose receipts are wanted | 8,192, of which 128 are asked of the peers at once. A connection within its equal part may pass either, up to twice that in all | The slot is answered `Pending`, or waits its turn. |
| time for questions about entries, and again for checking proofs and passes | one thread, which rests as long as it has worked for each 100 ms that receipts take. It keeps an eighth of a core | They wait. With about 4,000 questions waiting, the connections that sent most get status 503. |
| time for handshakes | the same, for each 200 ms | They wait. |
| questions about an account's own entries | a quarter of one thread for each account, after its first 2 s | The question gets status 503. |
| readers that wait for a result | 40,000 | The request gets status 503. |
| reads in each of their queues | one for each 96 KiB of heap, from 1,024 to 50,000 | The connections that sent most get status 503. A stranger's is then not read for 100 ms for each refusal, and for 10 s at most. |
| strangers' reads of shares, rows and exports, from 3 minutes before a close until its settlement | a sixteenth of one thread | They wait. |
| requests under way on one connection | 10,000 | HTTP/2 holds the next one back, and a connection that speaks frames is closed. |
| clients' connections | one for each 32 KiB of free heap, and at most the open-file limit less 1,500. A third as many may speak HTTP | A stranger is closed. Unfinished TLS handshakes go first if they hold over a sixteenth of the places. |
| one account's known connections | 16 by a proof, and 16 by a receipt | The oldest becomes a stranger again. |
| bodies of over 4 KiB that are still arriving | 64 MiB of entries, for 30 s each | The oldest gets status 503. It is a stranger's while strangers hold over a quarter. |
| requests that clients have not finished sending | one for each 64 KiB of free heap, and at least 10,000 | The connection that has held the most for the longest is closed. It is a stranger's while strangers hold over a quarter. |
| requests that wait for their replies, with their headers and bodies, and replies and other frames that clients have not read | an eighth of the free heap, and at least 64 MiB | The same. |
| settings that a connection of HTTP/2 sends in its life | 64 | It is closed. |
| lines in the headers or trailers of HTTP/1.1 | 64, and 8 KiB | The connection is closed, at 96 lines if not before. Requests that are sent ahead of an answer wait undecoded, and count among the bytes above. |
| what is decoded of an order that the exchange has not signed | 1 KiB | It is refused as `bad_signature`, unread. |

## What a peer can cost

| what | limit | past it |
| --- | --- | --- |
| lanes of one validator in one auction | 32, one for each boot in which it takes a bid | It sends its clients elsewhere. |
| entries in a batch | 2,048. An honest owner puts in 1,024 at most | The batch is malformed. |
| batches above a lane's highest certificate | 64. An honest owner adds no entries past 16 | They get no vote. |
| uncertified entries of one owner | 32,768 | Its further batches are not stored. |
| entries of one owner that still need their check or their shares | an equal part of what a quorum can open in 20 s, at least 16,384, and 32,768 more | Its further entries get no vote until [the opening catches up](../docs/sizing.md#the-limit-for-one-shard). An honest owner lets bids wait before that, and after 5 s answers `busy` to new ones. |
| acked stamps of one owner that await their records | 48 | Its further batches get no ack until they are recorded. |
| records that one peer has asked an owner for, and that are not yet certified | 24 shared between the validators, and at least one each | The peer keeps its claim, and asks again. |
| certificates in one message | 256. A question gets about as many in all, with each lane's tip, and a peer gets 4,000 signatures a second | The peer asks again from higher up. |
| old certificates that a process keeps, sealed or not | those behind its claims, up to 64 in each owner's latest lane, and those behind the reports that its cut must cover | They are forgotten within 100 ms. |
| one answer to a process that recovers | 256 certificates, or one owner's lanes | It asks for the next owners' lanes. |
| one validator's commands, blocks or proposals that wait for their check | 4 MiB of each, and one more message | Further ones are dropped, and sent or fetched again. |
| any message | 32 MiB | The sender logs an error and leaves it out. |
| the heap that a message would take once decoded | 36 MiB, or 2.5 MiB for each of a quorum if that is more | It counts as malformed. |
| one validator's messages that wait, or whose jobs do | 4 MiB of heap on each of its two links, and one more message. Of all peers' that take over 2 MiB, one is decoded at a time | Its link is not read. |
| one validator's ticks that wait for this process's next | 36,864 entries, with a list of votes counted as 10 | They are dropped, and fetched later if they are certified. |
| signatures that it checks for one peer, in all auctions together | a second's worth is 4,000 in ticks, 4,000 in certificates, 1,500 in questions and 2,000 in cuts, where 16 points count as one. A peer may be 2 s ahead, and has none for 1 s after a forgery | They are dropped, and asked for again. |
| points in a report | 4,096, or 160 for each validator and 640 more if that is larger | The report is dropped. No honest one has as many. |
| an owner's own stamps that await their records, of which each kill may leave a few | 512 | It sends its clients elsewhere. |
| certificates behind peers' reports | 96 for each report | They are checked and forgotten. A cut then covers the report only once 2q-n validators have signed for it. |
| entries that a process looks at from one peer | 400,000 a second, with a signature counted as 16 | They are dropped, and fetched later if they are certified. |
| messages that a peer has not confirmed | a 64th of the heap (8 to 64 MiB) of bulk, and a quarter of that of others | Further ones are dropped and counted. |

## Connections and threads

These belong to the process around the core.

| timer | value |
| --- | --- |
| the silence after which a connection is replaced | about 1 s plus what its handshake took while a message awaits confirmation, and 3 s otherwise |
| a received tick's wait for the core thread, after which it is dropped so that the log is still heard | 1 s |
| one turn of bulk or reads on the core thread, or of strangers on an API thread | 0.5 ms |
| a client's TLS handshake, with its waits for its turn | 2 minutes |

## Bounds on clients in 6.0.0

These are beside [those in the manual](../docs/limits.md#load-on-one-process).

| what | limit | past it |
| --- | --- | --- |
| slots and late entries that wait for the cut | 2,048 for a connection, and 16,384 for all strangers | A question is answered at once, and entries get `busy`. |
| time for questions about one account's entries | a quarter of one thread, after its first 2 s | The question gets status 503. |
| results in memory, and listings | 8 of each, or 4 if they are read in both encodings | Auctions take turns to be loaded. Those that closed over an hour ago wait on a thread apart. |
| requests under way on one connection | 10,000 | HTTP/2 holds the next one back, and a connection that speaks frames is closed. |
| unanswered requests and unread replies | an eighth of the free heap, and at least 64 MiB | The connection that has held the most for the longest is closed. |
| unread replies in the kernel's buffers, on Linux | a twelfth of the heap's size, and at least 256 MiB | The same. |

A sweep or a commit that reaches over 32 lines frees their deposits in the background, at several hundred thousand lines a second. Accounts take turns, and no receipt waits for it.
Until then, a bid of that account which needs those funds is refused as `busy`, and clients send it again. So is a large commit that may not fit the funds or the allowance, while it is weighed.

Beyond the latest 65,536, the ledger keeps a reference of a credit or payout in 16 bytes. Under the rules of 4.0.0 it kept only the latest.
