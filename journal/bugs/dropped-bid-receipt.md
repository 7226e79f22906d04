# The receipt of a bid that a book dropped gets the verdict of other bids

Found by an independent model tester of the upgrade.

**How it shows.** A second book leaves out the bid on `south`, and the exchange withdraws the lot `north`. `audit receipt` calls the file from `bid receipt south` `EXCLUDED`, although that withdrawal took effect.
With `north` standing it says `COUNTED`. Both times it advises `gavel bid receipt`, which wrote the file.

**Cause.** The line's latest word is the sweeping commit itself. `Proofs.of` then names no member, and `Complaint.ofSet` judges all the book's bids, as it does for a file from 4.0.0.

**Fix.** The file names the bid as `dropped`. The audit checks that the commit completes a book of that bid's account, and gives the verdict of the bid's own row.

**Test.** `DroppedBidReceiptTest`.
