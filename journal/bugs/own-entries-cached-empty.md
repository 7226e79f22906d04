# A refilled validator said that an account had no bids

Found by an independent model tester who ran long days with random faults.

**How it showed.** After the disks had been replaced one by one, `bid list` from a backup said "0 bids" of a settled auction in
which the account had won a lot. Every validator was ready.

**Cause.** `OwnEntryRoute` built an ended auction's index from the store at the first question, and kept it. One question between
a process's recovery and its refill of that auction fixed an empty index, which then served every account.

**Fix.** A settled auction gets no index until `Refill.isWhole` holds. Until then the answer is 503, so a part never counts towards
the asker's quorum. An open auction needs no such check, since a process that is refilling counts among the faulty.

**Cost.** For a moment after a settlement, a process that is still writing its rows answers 503, and the client asks again.

**Test.** `RefillingTest.whatItHasYetToFetchIsNotCalledMissing` asks a process whose refill is held up. Without the fix it gets 200.
