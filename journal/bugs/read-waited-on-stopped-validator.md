# A read waited on a stopped validator until the close

Found by an independent model tester of the clients' routes. After two pauses, one read took 16 s, and the trader's later instructions queued behind it.

**Cause.** `RollReader` asks n-q+1 validators, and never asked one again that had said "no quorum". If the last of them was stopped, it waited for up to 60 s.

**Fix.** Every validator whose call has come to nothing is asked again once all have had a turn, at the pace that busy ones had. A failure also passes the question on at once, one for one.

**Cost.** In an outage a read repeats its questions every 0.6 to 2.4 s until it gives up, where it used to wait in silence.

**Test.** `RollLiarsTest.aStoppedValidatorHoldsNoReadOnceTheOthersHaveTheirQuorumAgain`
