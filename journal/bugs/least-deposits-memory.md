# One overdrawn account's changes took hundreds of bytes each in the tally

**Found by** a model engineer, by reading its own fix for [a withdrawn bid that unfunded another](withdrawn-bid-unfunds-another.md).

**How it showed.** It was not seen on a cluster. Six liars can fill their lanes with about a million changes of one account, and the pass that works out what each takes kept several objects for every changed bid.

**Cause.** A map of sorted maps, where the rest of the tally keeps only numbers.

**Fix.** Sorted arrays and a tree of minima, 48 bytes for each change by their sizes. The results are the same, which `RulesTest` checks against a naive model on random days.

**Cost.** Two more sorts of an overdrawn account's entries.

**Test.** `RegisterSizeTest.norWhileTheFundsOfAnOverdrawnAccountAreJudged`.
