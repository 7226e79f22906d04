# The desk sent a raise whose command said that nothing was sent

**Found by** an independent model tester of the clients.

**How it showed.** The outbox's sync took 4 s to fail. `bid replace north 1900` said that the bids were as they were, but a desk on the same folder sent the entry, and the account paid 1,900.

**Cause.** `Journal` writes a frame, syncs it, and cuts it off again if that fails. Other processes read without the folder's lock, and never forget a word.

**Fix.** When the outbox no longer has what was last read from it, `Stores` forgets those words, unless validators are known to hold them. Words are picked for sending only under the folder's lock,
so by then their writer has synced them or cut them off.

**Cost.** None. A list may show such an entry as unconfirmed while its sync is under way.

**Test.** `UnmeantBidsTest.aRunningProgramSendsNothingThatAFailedSyncTookOutOfTheOutbox`.
