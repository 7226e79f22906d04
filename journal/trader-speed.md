# Making the traders' interfaces quick

## The problem

Re-pricing 2,000 bids through `Trader` took 25 s, and the TypeScript client took 19 s for 500. Each `replace` regrouped the whole
store, wrote two files alone under the folder's lock, and asked the cluster for the listing and the account. The check for an old
copy of the folder then added a question to a quorum. The TypeScript client opened a connection and verified 14 signatures for each bid.

## Measured

`npm run measure-traders -- 21` in `web/`, on one quiet machine with 32 cores that also ran all 21 validators. The releases took
turns, three runs each. Figures are the median in ms, with the worst run in brackets. A program makes three calls, and the table
has its first and its third. Every run checked every receipt, and one also checked every bid against the result.

| through | 1.2.0 | now | target |
| --- | --- | --- | --- |
| `Trader`, re-price 2,000 in one call: first, third | none | 433 (467), 288 (313) | 500 |
| `Trader`, re-price 2,000 from as many threads: first, third | 24,712 (25,041) | 605 (640), 450 (454) | 500 |
| `Trader`, 5,000 new: first, third | 1,392 (1,501), 554 (562) | 1,513 (1,678), 590 (695) | 500 |
| `Bidding`, 5,000 already sealed: first, third | 628 (745), 177 (211) | 708 (708), 311 (323) | |
| `Trader`, 10 new: first, third | 523 (564), 243 (247) | 684 (767), 82 (91) | |
| command line, re-price 1 of 20,000 | 1,560 (1,627) | 1,679 (1,912) | |
| command line, 10,000 new | 3,767 (3,942) | 3,103 (3,322) | |
| command line, re-price 10,000 | none | 3,090 (3,479) | 2,000 |
| command line, withdraw 10,000 | none | 3,228 (3,230) | 2,000 |
| desk, re-price 10,000, with the preview | none | 1,567 (1,730) | 2,000 |
| desk, withdraw 10,000, with the preview | none | 1,123 (1,126) | 2,000 |
| TypeScript, seal and place 500 | 19,351 (19,575) | 1,731 (1,818) | 2,000 |

The roofline is the row for `Bidding`: with 21 validators on one machine, 5,000 entries take 0.3 s before any is sealed or stored.
`Trader` adds 0.28 s to that, where 1.2.0 added 0.38 s, but the row itself has grown by more, so new bids are no quicker. The desk and the
command line run the same code, and the 1.5 s between them is a new JVM. A command that changes one bid takes 1.7 s there.

## The changes

The first four were made together, so only their sum is measured: 24.7 s to 0.9 s for the threads' first call.

| change | why |
| --- | --- |
| `Families` is told of each change, and has indexes | a call no longer costs more in a large store |
| Waiting threads share one transaction and one file (`Turns`) | a file costs two syncs, whatever is in it |
| Sealing is outside the lock, and the checks run again inside it (`Dispatch`) | threads seal side by side, and only the second check must be right |
| Answers about the account are shared (`SharedAnswer`) | see below |
| The command line reads its file, the folder and the account at once, and warms up sealing meanwhile | 4.4 s to 3.1 s for re-pricing. The 4.4 s is one run, from before the client's policy was rewritten, so some of the gain may be that |
| TypeScript: tables of multiples after 12 bids | 2.0 ms to 0.24 ms for each of three multiplications, at 43 ms for a table. Windows of 6 and 10 bits gave 0.32 and 0.34 ms |
| TypeScript: one request for 256 entries, one check for each certificate | a certificate takes 31 ms, which was 15 s for 500 bids |

The optimising compiler did not help the command line: on a busy machine it doubled the processor time and shortened nothing.
libsodium's WebAssembly was not tried, because it loads asynchronously and `new Sealer` does not.

## A second look

Three changes were made together: an instruction is checked once if the folder has not changed, the sender no longer wakes for each receipt, and the
ahead-of-time cache records the file commands too. The client's transport changed at the same time. In turn with daa1f7b, three runs each, by the median:

| | before | after |
| --- | --- | --- |
| `Trader`, 5,000 new: first, third | 1,764, 658 | 1,359, 497 |
| `Bidding`, 5,000 already sealed: first, third | 805, 297 | 536, 183 |
| command line, re-price and withdraw 10,000 | 3,725, 3,319 | 3,102, 2,895 |

So about two thirds of `Trader`'s gain is the transport's. Its first call cannot take 500 ms while a new JVM needs 536 to send sealed entries.
The command line's profile is flat: 0.8 s to start, 0.25 s for the file, 0.9 s in the folder, 0.4 s to seal, and 0.8 s to send, of which 0.3 s checks
Merkle paths, since the quick compiler has no instruction for SHA-256. A large young generation saved 24 collections and no time.

## Questions in the rush

A bid is one request. The account takes 7 more and the comparison with the cluster 14. An old answer about the account may only let an
entry through, since validators judge it again, so it is used for a minute. A mistake, a refusal, or a call with nothing to seal asks afresh.

The comparison was reused in the same way at first. A standby desk that had shown a preview could then double a bid which the main desk
sent within that minute. Every call now waits for a comparison that began after it, and calls that wait together share one. So a program
should give many bids in one call. Asking one validator would be cheaper, but a liar could hide the bid. Sealing the same wish into the same
bytes would need no question, but would let a copy of the folder check guesses at later amounts. It has not been measured with 40,000 traders.
