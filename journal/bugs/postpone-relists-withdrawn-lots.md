# `postpone` lists withdrawn lots again, without a word

**Found by** an independent model tester of the operator's tools. It is not fixed.

**How it shows.** The manual's `withdraw-lots` is followed by its `postpone`, with the same file. That exits with 0 and does not name the lot. A new bid then buys it, although the withdrawal was called final.

**Cause.** `Postpone.makeWay` does not compare the file with the lots that were withdrawn from the listing it cancels. To list one again is [meant to be possible](../withdrawn-lots.md), but nothing asks whether the exchange means it.

**Test.** `PostponedWithdrawnLotTest`, which is expected to fail.
