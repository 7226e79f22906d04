# The withdrawal of a bid that the folder lacks was never sent again

Found by an independent model tester of the clients.

**How it showed.** On a restored folder, a withdrawal met an outage of 35 s. The link was back 55 s before the close, nothing was sent, and the bid won.

**Cause.** The resender looked for an unconfirmed bid among the folder's own, and the page showed pending changes only on those.

**Fix.** The desk leaves the question to `Bids.resend`, which goes by entries. The table of lacking bids shows "Withdrawal pending", and the report
follows it to its receipt.

**Test.** `outage.test.ts`, "the withdrawal of a bid that the folder lacks is sent again, and its report follows". The tester's script passes.
