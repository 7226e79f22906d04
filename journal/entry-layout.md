# One next layout for entries

This was the plan, and it was built with four changes:

- The plain bid stayed, with zeros for its line and revision. Programs that follow the manual of 3.0.0 seal one, and it costs one line of the form check.
- A link inside a set has no position, and always leads to the sealed member before it. So the tag is a hash of all the members, or one mask could hide two keys.
- The body's mask also hashes four bytes of u. Without them, one guess at a 128-bit key could be tried on every bid of the day at once.
- `Entries` keeps its constants for today's layout. Only the reading of fields goes through a `Layout`.

## The problem

Lines fitted into the 326 bytes of an entry, because the field that named a slot had room for a line, a salt and a mark. Three things that are wanted next do not fit:

- a quantity, sealed with the price, for lots that are sold by the megawatt;
- sets of entries that count together or not at all, with the commit that completes one;
- a key link, by which a bid carries an earlier bid's key, so that validators make far fewer shares.

Each layout has to be read for ever, by the audit, the stores and both clients. The present one already has three forms, with a revision split over two fields. So all three
changes should share one new layout, even if they are built at different times. A field whose feature does not exist yet must be zero.

## The layout

An entry would be 376 bytes, 15% more than today.

| at | size | field |
| --- | --- | --- |
| 0 | 1 | version: 3. Today's entries start with 1, 2, or 128 and up |
| 1 | 1 | kind: 1 for a bid, 2 for a withdrawal, 3 for a commit |
| 2 | 2 | lot. Zero in a commit, which belongs to none |
| 4 | 4 | a member's index in its set, or a commit's count of members |
| 8 | 8 | revision |
| 16 | 32 | the account's key |
| 48 | 8 | deposit. Zero where funds are judged after the opening |
| 56 | 8 | the set's random tag. It is zero outside a set, so any other tag marks a member as staged |
| 64 | 16 | line. In a commit, bytes 64 to 95 are the hash of its members' slots |
| 80 | 8 | salt |
| 88 | 8 | mark |
| 96 | 32 | u |
| 128 | 32 | body: 8 bytes of cents, 8 of whole MW, and the 16 zeros |
| 160 | 128 | proof |
| 288 | 8 | link: the target's lane owner (1), boot (3) and place in the lane (4), or zeros |
| 296 | 16 | link: the target's key, masked |
| 312 | 64 | signature |

- The header, from which r is derived, is bytes 0 to 95. The salt must hash the whole message, quantity included, or two quantities could meet one mask.
- The slot covers bytes 0 to 159. The signature covers the slot, the proof and the link. A link is outside the slot so that a bid can be sealed before its target has a receipt.
- The body is 32 bytes, which is all that one SHA-256 mask covers. The quantity is 0 on an indivisible lot, so that every body has one length.
- A commit is sealed, so that it can link to its set's last member. Its message is all zeros, so it needs no salt.
- There is no plain bid. Every entry names its line.

Packing the revision into 5 bytes, the deposit into 7 and the quantity into 4 would save 8 bytes, or 2%. That is not worth a second set of bit fields. Leaving the link out of
entries that have none would save 24, but entries of one size are what lets a lane be read in place, by position.

## Old entries stay readable

A new form of the listing order chooses the layout, as one chose lines. So an auction has one layout, and so has each of its batches, files and requests. `Entries` learns the layout
from its first byte and refuses a mixture, and voters refuse a layout that is not their auction's. Its offsets, which are constants today, become the fields of two `Layout` values. The
326-byte one moves to `legacy`, and only reads. Nothing that is stored is rewritten: slots, leaves and signatures cover the bytes as they were.

## What the rules need

`Precedence` gains the tag between the revision and the withdrawal, where the lower tag stands. An entry outside a set has tag 0, and so overrides a set of the same millisecond.
`Lines` already takes a slot only once it is known to count. A member would be added when its commit and all its set's members have been filed, which never has to be undone,
because the register holds only firm batches. `LineRules.tieEntry` would compare quantities as well as prices.
