# `postpone` cancelled an auction and left none of its name

**Found by** the model that was fixing the exchange's orders.

**How it showed.** On four processes, in two ways:

- `cancel` takes a name or an id, and so did the first half of `postpone --name`. Given an id, it cancelled that auction, listed one whose name was those 64 digits, and exited with 0.
- If `.gavel-salts` could not be searched, it cancelled the auction and then failed, as did each repeat.

**Causes.** The name was never compared with that of the auction that it had found. And the reserves are sealed after the cancellation, where a salt that could not be written was done without, but one that could not be read was an error.

**Fix.** An id as the name is refused before anything is cancelled. A salt that cannot be read counts as missing. It is never written over, and a repeat without it is refused and changes nothing.
The listing's other checks come before the cancellation, but for [room](postponement-without-room.md) and the ledger's limit of 100,000 auctions.

**Cost.** A listing whose salt is unreadable cannot be known again by a later command, which then speaks of other reserves and not of the file.

**Tests.** `PostponeTest.anIdInPlaceOfTheNameCancelsNothing` and `saltsThatCannotBeReadDoNotLeaveItCancelled`. The second first put a plain file in the folder's place, which Java reports as a missing salt, so it showed nothing.
