# A review of 4.0.0's last changes to the cryptography

A model that wrote none of the code read it against [the manual](../docs/cryptography.md), in half an hour.

## A set's members have their proofs again

Commit 591aa776 gave members hashed keys and no TDH2 proof, on the ground that no share is ever made of one. That [took a command's book](whole-books.md#a-second-round-of-speed) from 6.3 s to
4.0 to 4.5 s. The review found no leak in it, but the ground was wrong: a lot's share route makes shares of committed members, and it now gave none.
Only an audit could check a book's amounts, and that needs the exchange's pass. Anyone should be able to, so the change is undone. Books were not timed again.

The other way was to serve the commit's shares and the links down to the member. That chain crosses every lot of the book, so one page could need all of it.

## Other findings

| finding | outcome |
| --- | --- |
| A write-only or plain bid's r was only random. A restored machine could give two bids one u, so the shares of one opened the other, even in a later auction. A test took that equal u for granted | r now hashes the whole bid too |
| A proof's nonce hashed the body and not the label. One bid that was sealed for two shards from the same random bytes gave r away | it hashes the label |
| A confidential page's leaves are sorted by one byte, so a proof shows the order of the few leaves that share it | [since mended](final-check.md) |
| A witness keeps its answer by a bundle's first chunk. A sender that restarts with other bundles would get a useless one | left, and not reproduced: it can cost only time |

Nothing was found in the check of a bundle's keys, or in abridged Merkle paths.

## The sweep

Seeds 7,300,001 to 7,301,434 ran on commit 203a404c, before these changes. One of the 1,434 days failed. In seed 7,300,979 a bid under a revoked account's new key reached a
validator that had yet to log the revocation, and waited there on another lane. When the validator proposed its own copy, it still had no account's number for it, and its core threw.
It now looks the number up again. That day passes, and `BarredKeysTest` has the case.
