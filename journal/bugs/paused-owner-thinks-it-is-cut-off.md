# An owner that had stood still answered `pending` with every peer up

**Found by** an independent model tester of the lanes, who paused an owner for 250 ms.

**Cause.** On waking, its timers ran before it had read its peers' messages, so it took its own pause for their silence.

**Fix.** `Receipts` looks every 10 ms. If a look is 100 ms late, the process does not call itself cut off for the next 50.

**Cost.** A process that is starved and also cut off says so later. Its lane still stalls, and refuses new entries.

**Test.** `TimelyReceiptsTest.anOwnerThatStoodStillDoesNotTakeThatForItsPeersSilence`.
