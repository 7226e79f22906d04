# A desk with a fast clock stopped resending early

Found by an independent model tester of the clients.

**How it showed.** With the trader's clock a minute ahead, a withdrawal that met a 6 s outage in the last minute was never sent again, though the page counted down rightly.

**Cause.** The resender compared the close with the machine's clock.

**Fix.** `Bids.resend` takes the local clock only as a reason to ask for the stage, and sends while that is open. Each try still gives up after
3 s on such a machine, and the desk tries again 2 s later.

**Test.** `LastInstructionTest.itIsSentAgainThoughThisMachinesClockHasPassedTheClose`, which fails if the clock decides. The tester's script, under `faketime`, passes.
