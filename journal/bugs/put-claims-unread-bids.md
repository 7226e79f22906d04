# `bid put` claimed to have judged the funds by bids that it had not read

**Found by** an independent model tester of direct instructions. A tester of leads found that it was silent about an unreadable outbox too.

**How it showed.** A second folder lacked a key, or was far behind. Its put overdrew the account, exited with 0, and said that the funds were judged as of now.

**Cause.** That time was this listing's last read, even a partial one. A direct answer had a shorter list of alerts of its own.

**Fix.** The time is that of the oldest whole read among the auctions that draw on the funds, and 0 if any amount cannot be read. Both kinds of answer take their alerts from one method.

**Cost.** A put exits with 1 while the folder cannot read an amount under a credit limit, as other commands do.

**Tests.** Three in `DirectInstructionsTest`, from `aFolderThatCannotReadAnotherMachinesAmountsClaimsNothingOfTheFunds` on.
