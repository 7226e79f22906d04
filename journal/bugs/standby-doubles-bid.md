# A running standby could double a bid

**Found by** a model's review of the desk.

**How it showed.** By reading: after its first comparison a process waited a second, and then went by the validators that had answered.

**Cause.** An answer from too few counted as a clean one.

**Fix.** Such a bid is stored as held, and is sent once a quorum has shown that no other copy is in its way. A desk can still take bids in an outage.

**Cost.** A new bid is not sent while fewer than a quorum list the account's entries, and after an outage it leaves one round trip later.

**Test.** `OldCopyTest.aStandbyWithoutAQuorumStoresABidAndDoesNotSendItsDouble` and `OldCopyTest.whileTheNewestCopySendsItOnceTheQuorumIsBack`.
