# An agent's acknowledgement was addressed to the trader

Found by an independent model tester of the standard documents. A gateway that routes by receiver would never give the agent its answer.

**Cause.** `BidDocument` did not read the sender.

**Fix.** The acknowledgement echoes the sender's code, scheme and role.

**Cost.** None.

**Test.** `DocumentRevisionsTest.anAcknowledgementAnswersTheSender`
