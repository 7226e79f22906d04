# A folder with only the older key brought back a withdrawn bid

**Found by** a model that read the change to sealing from two keys, before its release.

**How it showed.** One machine made a new key, placed 190 and withdrew it. A backup from before that key sent the same file. It exited with 0, and 190 stood.

**Cause.** The backup lacked one of the two keys, so it could not read the amount, and a bid with no amount made no row stale. Another machine's write-only bid had always had that gap.

**Fix.** If a row's line has lost a bid that the folder cannot read, and the row's reference does not tell them apart, the row is the slip `unread`. That depends on no amount.
A folder that leaves large books on its disk now remembers which of their lines had such a bid.

**Cost.** Nothing in an entry tells a write-only bid from one that takes two keys. So the slip also follows the withdrawal of another machine's write-only bid.

**Tests.** "a folder that lacks the newer key brings back no bid that it cannot read" in `histories/keys.txt`, and `NewerKeyTest.theOlderKeyAloneBringsBackNoRowOfALargeEarlierBook`.
