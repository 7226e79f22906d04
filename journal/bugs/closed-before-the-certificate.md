# A validator called a slot late that it had given a receipt for

**Found by** the simulator, on seed 23002055, one day in 4,116. It was not shown on real processes.

**How it showed.** Before there was a cut, an honest validator answered `closed` about a slot that then counted. A client believes that only from 2q - n validators, so this one could complete six liars' word.

**Cause.** An owner enters its batch in the book when the acks give it a receipt, and its certificate can come later. A question about such a slot was answered at once, since the book had it.
The answer looked for the certified batch, found none, and took that for absence from the cut. An entry with the batch's very bytes usually waits for its receipt instead, so it took a second entry with the same slot.

**Wrong guess.** A book that was put off after the close, which that build still had. The seed failed without that as well.

**Fix.** The question is answered at once only if its certified batch is there, and otherwise waits for the cut.

**Test.** `LastReceiptsTest.aSlotWithAReceiptIsNotCalledLateWhileItsCertificateIsMissing`. The seed passes too, but its day runs differently now.
