# Asking for what already stood left no trace, and an earlier change overrode it

**Found by** an independent model tester of the command line.

**How it showed.** In an outage a standby stored 1,900 for two bids. Afterwards the main folder withdrew one, which was withdrawn already, and gave the other its present price.
Both commands exited with 0. The standby's desk started, and 1,900 was charged twice.

**Cause.** An instruction that changed nothing sent nothing, so no other copy and no validator could know that it was the last.

**Fix.** A withdrawal is sealed anew each time. A price cannot be, since an unchanged row is promised its rank. So there is a new entry, the affirmation: a dated change with no ciphertext,
which names the slot that is to stand. The lanes, the book and the walk take it for a replacement with that slot's deposit, so funds need no new rule. One last step of the tally puts the named bid in its place.
The trader's store ranks it among the changes, and resends it like one, but lists only the bid.

An independent model tester found three faults in the first version.

- A bid that had been withdrawn or replaced came back with its first rank, so a ladder of early prices could win any tie. The walk now notes when an affirmation finds its bid out, and ties go by that affirmation.
  The row keeps its place, since a receipt promises it.
- An unconfirmed repeat hid a confirmed withdrawal, and the bid could be re-priced again. Any of the last withdrawals in a row now counts.
- The desk left out an unchanged row if another copy's change arrived during the preview. It now [shows a new preview](desk-unchanged-row-revives-withdrawn.md).

**What lost.**

| option | why not |
| --- | --- |
| Seal the price anew | it loses ties that the bid would have won |
| Let an equal replacement inherit the rank | rows are ranked and hashed before any amount is known |
| A mark that only the other copy reads | it stops a stored change, and not one that is already on its way |
| One mark for a whole file | it would have to list the bids, and an entry has room for five |

**Cost.** Each unchanged row is now an entry, with its room and its row in the result. Such rows are sent after the others. Where no room is left, a repeat that used to succeed is unconfirmed.
A folder that has not seen another copy's affirmation is an old copy, as after any change.

**Test.** `RulesTest` (the random days, and `anAffirmedBidOutlastsEarlierChangesAndKeepsItsRankInATie` and `butOneThatHadBeenOutRanksFromItsComeback`), and `HeldChangeTest.askingForWhatStandsOverridesTheStandbysUnsentChange` with the six cases after it.
