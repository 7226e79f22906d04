# An older pending change overrode a later, confirmed withdrawal

**Found by** an independent model tester of the trader's library.

**How it showed.** One copy of a folder stored two replacements in an outage, and stopped. A standby then withdrew the bid, with a receipt.
A desk on the first copy, or a repeat of the bid there, later sent the second replacement, which won.

**Cause.** The standby never saw the replacements, so its withdrawal had revision 1 against their 2. Stored changes were sent before the comparison
was back, and only rivals with an equal or higher revision were checked for being later.

**Fix.** A stored change that is only being finished waits for the comparison (`Leftovers.withoutOutdated`). If another copy's entry for that bid got
its receipt after the change was given, the change is given up and is no longer resent. A change that the trader gives now is still sent at once.

**Wrong turns.** Marking it refused was rejected: a validator may hold it from its first sending, so it may still count.
The first edit of `givenLast` lost its check against doubling a bid, which `OldCopyTest` caught.

**Cost.** Resending a change takes one more round trip, as do the bids that are resent with it, and needs a quorum's comparison.
What became of a change that was given up was [mended later](given-up-change-still-counted.md).

**Test.** The first three cases of `ReturningCopyTest`.
