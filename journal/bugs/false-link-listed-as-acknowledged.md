# A bid that a false link had voided was listed as acknowledged

It was written down as a limit in the manual of 4.0.0.

**How it showed.** A program with the account's key sent a bid whose link named an earlier bid's position, with a wrong key. `bid list` called the earlier bid `acknowledged`, and it was `unopenable`.

**Cause.** A position that a link names gets no shares, and the trader's client never looked at links.

**Fix.** Reading an entry back also unmasks its link. `FalseLinks` tries that key on the bid whose receipt has the position. If it fails, that bid and the chain behind it are `unconfirmed`, with a remark.
They are not called void, since a copy in another lane may open. Opening them by shares instead would let a bidder demand any number of shares after the unlock.

**Cost.** Two hashes and 17 stored bytes for each linked bid that was sealed elsewhere.

**The second round.** Java follows a set's chain from its commit, and TypeScript checks both kinds of link.

**What no list can do.** A link between two write-only bids is masked by a key that the account's key cannot work out. Whoever could tell a true one from a false one could tell that mask from chance, which is what keeps such bids from a copy of the key.
The list could only doubt every linked write-only bid, and so be wrong about all honest ones.

**Not covered.** A second copy of a slot that is signed with another link. A read gives each slot once, and a test needs two validators to take one slot at the same moment.

**Tests.** `UnhonouredReceiptsTest` and `false-link.test.ts`.
