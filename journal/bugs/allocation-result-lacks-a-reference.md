# An allocation result lacks the reference of a bid that another machine changed

**Found by** an independent model tester of the clients.

**How it showed.** `account winnings --document` named no bid for a step that a second machine had re-priced. After `bid list` the same folder wrote another document, which did, under the same id and revision.

**Cause.** `Trader.awards` finds references by slot among the stored bids, and the folder has not read the winning slot.

**Fix.** A folder that has references reads the bids if it lacks a winning slot, which costs it that read.

**Test.** `SecondMachineTest.theAllocationResultNamesABidThatAnotherFolderChanged`.
