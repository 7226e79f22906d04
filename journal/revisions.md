# A bid's latest change stands

## The problem

A change named the entry before it, and the first change to name a slot won. That failed in two ways, both seen on 1.2.0
with a bid of 1,900 that was lowered to 1,500 and then to 900:

- If the 1,500 never arrived, the 900 named nothing. It became a second bid, and the trader paid 1,900.
- If both named the original, the 900 came second and was void, and the trader paid 1,500.

The Java client avoided both by refusing a change until the one before had a receipt, which is when a trader most wants to make one.

## The options

| option | why not |
| --- | --- |
| The last by rank stands | A validator that holds back the earlier change revives it. It also changes what stored entries mean |
| A change lists every earlier slot | An entry is no longer of one size |
| A revision number in 4 new bytes | Entries of two sizes, in lanes, exports and folders that are all read in place |
| The client's clock as the revision | It needs 8 bytes, and a clock that is set back loses the trader's last word |
| **A revision in the lot's upper two bytes** | Chosen |

A listing has at most 50,000 lots and voters refuse any other position, so those two bytes are zero in every stored entry.
The slot hashes them, and the signature covers the slot. An entry with a revision has version 2, so that bytes which 1.2.0
refused as an unknown lot do not gain a meaning. The price is a limit on the changes to one bid. The count later gained [a floor that follows the clock](bugs/held-change-overrides-later.md).

Equal revisions go by rank, which is the old rule, so stored auctions audit as before. That includes the case on which the old
rules 3 and 4 disagreed: a withdrawal of a bid that never arrived still makes a later replacement of the same revision void.

Funds are still judged in one walk in rank order. A second pass only relabels overridden changes, so that a row reads `withdrawn`
whether it arrived before or after the change that overrides it. `RulesTest` tries all 325 orders of all subsets of a bid and four changes.

## What it does not mend

A client of 1.2.0 seals no revisions, so its changes follow the old rule, and validators [take only one to each slot](bugs/old-client-pays-lowered-price.md). Rows do not show the revision, because the result's
hashes cover their format. The audit reads it from the entries.
