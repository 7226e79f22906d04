# `gavel board` showed a retired cluster as the present one

**Found by** an independent model tester of the operator's tools.

**How it showed.** Started with the old cluster file, it listed only the old auctions, and kept no proof of the handover.

**Cause.** A command follows when it fails, and the board never ended.

**Fix.** The board shares the desk's loop, `serveUntilHandover`. It also asks for a successor whenever it gives the auctions, and the page loads itself again for the new keys.

**Cost.** One more read for each list of auctions.

**Test.** `theBoardFollowsAndKeepsTheProof` in `FollowingHandoversTest`.
