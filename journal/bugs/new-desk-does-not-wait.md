# A desk that had yet to hear of the auction did not wait

Found by an independent model tester of the traders' fixes, as a test that failed once under load. In an outage the call got 503 at once, where others wait.

**Cause.** Looking the auction up failed with another exception than `NotSent`, so nothing tried again.

**Fix.** That lookup waits as the instruction's other reads do.

**Cost.** None.

**Test.** `FirmTest.aDeskThatStartsInAnOutageKeepsACallForAnAuctionThatItHasYetToHearOf`
