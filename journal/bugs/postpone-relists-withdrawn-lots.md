# `postpone` lists withdrawn lots again, without a word

**Found by** an independent model tester of the operator's tools.

**How it showed.** The manual's `withdraw-lots` is followed by its `postpone`, with the same file. That exits with 0 and does not name the lot. A new bid then buys it, although the withdrawal was called final.

**Cause.** `Postpone.makeWay` does not compare the file with the lots that were withdrawn from the listing it cancels. To list one again is [meant to be possible](../withdrawn-lots.md), but nothing asks whether the exchange means it.

**Fix.** `postpone` leaves out each lot that was withdrawn from the last listing that had it, and says so. `--relist` offers them again. A refusal was rejected, since a postponement is urgent.

**Test.** `PostponedWithdrawnLotTest`.
