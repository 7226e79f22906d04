# A program spent the money of its award again

**Found by** an independent model tester of direct instructions.

**How it showed.** A program read that it owed 800 of its 1,000, and then put 800 in the next auction. That was confirmed, and all its bids there ended unfunded.

**Cause.** The catalogue dropped a settled auction from the account's admissions, and kept the funds from before the charge.

**Fix.** The funds go by one answer about the account, so an auction in it holds its bids until the next answer, which has the charge.

**Cost.** What a settlement frees is unusable until the next push or read. An instruction that stops for it reads, and says to give it again.

**Test.** `LoneFolderFundsTest`.
