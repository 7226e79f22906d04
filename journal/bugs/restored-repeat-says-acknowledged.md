# A repeat from a restored folder called a withdrawn bid acknowledged

**Found by** an independent model tester of the command line and the client.

**How it showed.** `bid send` and `bid place` showed `acknowledged` and exited with 0 for bids that the other copy had withdrawn or re-priced.

**Cause.** A repeat cannot double a bid, so it was answered from the folder alone.

**Fix.** A repeat is sent at once, and answered after the comparison. Without a quorum it is `unconfirmed`, with exit code 3.

**Cost.** One question to a quorum for each repeat.

**Test.** `OldCopyTest.aRepeatIsNotSaidToStandOnTheFoldersWord`, and `TradersLifeTest`.
