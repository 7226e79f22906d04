# A paused calendar listed a cancelled day again

Found by an independent model tester of the operators' tools.

One copy stood still as it began to list. Another listed the day, the exchange cancelled it, and a corrected file came. The first copy then listed that file under the same name. An unchanged file has the same id, which the ledger refuses.

`Lister` judges by the auctions at the start of its round, and the order signs a later height. `PausedCalendarTest` shows it.

**Fix.** The calendar's listing needs a new name, which is checked after the height that it signs has been read. Anything later then overtakes the order.

**Cost.** One more read of the auctions. The check of the disclosure moved to the same place, which saves a read of the height.
