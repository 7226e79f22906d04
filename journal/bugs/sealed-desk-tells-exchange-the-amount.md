# The exchange could read an amount by raising the standard deposit step by step

**Found by** an independent model tester of secrecy.

**How it showed.** A change was stored during a postponement, and the new listing's standard deposit was below its amount. The exchange raised that deposit by 10 at a time. The idle desk sent the change at the first step that covered it, and `held` showed which step that was.

**Cause.** A copy for the new listing took the present standard deposit, even a lower one, and every resend tested the amount against it afresh.

**Fix.** A copy's deposit never falls, so what covered the amount still does, and `Carrying.unfinished` no longer looks at amounts. A bid from a credit limit has no deposit to keep. If the new listing wants one, it waits for the trader whatever its amount.

**Cost.** A postponement that lowers the standard deposit frees no funds until the trader gives new deposits or sets a book.

**Test.** `BlindToAmountsTest.aStoredChangeIsCarriedOverWhateverTheNewStandardDeposit`.
