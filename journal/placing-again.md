# What `bid again` may copy

A tester had [a refused raise placed and charged](bugs/again-places-refused-raise.md). Validators show all that they stored of a cancelled listing, and sign no receipts for it. So only the folder that sent an entry knew whether it had been refused.

Of the final refusals, only "too late" matters. The others make a bid void for every machine, or leave nothing stored. And validators say "too late" only once their shard's cut is in the log.

| option | why not |
| --- | --- |
| sign receipts in a cancelled listing | acks are asked for anew each time, by lanes that have left memory by then |
| validators show only what the cut has, or what is certified | a read takes the union of the answers, so one liar brings the refused entry back. A certified batch can also be left out of the cut |
| copy only words whose receipts the folder has | a folder that is made from the key could never place anything again |
| the same, but only once the close has passed | an outage over the close is the usual reason to postpone, and that mostly leaves no cut |
| **the same, but only if the account's shard had its cut** | chosen. It needs a field in the ledger's record of an ended auction, so older listings go by the row above |

None of the others was built.

Where there was no cut, a last word without a receipt is still copied. It was not refused, it is the last thing that the trader gave, and it could have counted. Stopping there would stop only the folder that knows that the receipt is missing, which is the one with the most knowledge.

**What has no fix.** A change that no answering validator stored leaves another machine with just the view that it would have had without the change. So that machine copies the earlier bid, or must never copy at all. The change's own folder replaces the copy when it runs `bid again`. `PlacingAgainTest` marks the case.

I first took a copy of the earlier bid in the new listing as proof that the later word had been refused. It is not, since its maker may not have seen that word, so the stop holds there too.
