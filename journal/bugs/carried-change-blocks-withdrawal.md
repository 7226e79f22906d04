# A withdrawal is refused for lack of funds

Found by an independent model tester of the clients.

**How it shows.** An account has 1,000 under a credit limit. While the auction is cancelled, it raises `north` from 100 to 800. After the new listing, another machine gives `bid again`, and bids 500 on `south`.
On the first machine, `bid withdraw south` then exits with 2, saying that "the exposure would rise by 700.00". The bid wins.

**Cause.** `Carrying.takeAlong` adds the stored raise to any request unless it needs a larger deposit. Under a credit limit every deposit is 0, so it is added, and the check of funds stops the whole request.

**Fix.** A lack of funds stops only a request that needs funds itself. The raise still goes along, as it would with any resend, and the command reports the excess.
Holding back only the changes that raise the exposure would have shown validators which those are.

**Test.** `GettingOutTest.underACreditLimitAWithdrawalNeedsNoFunds`.
