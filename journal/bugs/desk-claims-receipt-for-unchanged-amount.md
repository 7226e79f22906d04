# The desk claimed a receipt for an unchanged amount that it had not sent

**Found by** an independent model tester of the trader's clients, in Chromium.

**How it showed.** A standby raised a bid from 900 to 1,900, and the desk lost its validators. Asked for 900, it said that the replacement "has a verified receipt". 1,900 was charged.

**Cause.** An [affirmation](unchanged-instruction-overridden.md) is answered with its bid's slot. The page follows an answer by that slot's row, which had the first receipt.

**Fix.** `Remarks` names the bids whose affirmation is unconfirmed. The report stays pending while it does, and the page warns of a pending change.

**Cost.** None.

**Test.** "asking for the amount that stands is not said to have a receipt because the bid has one" and "and so does the report of the unchanged amount", in `web/test/outage.test.ts`.
