# A machine without the newest key overspends with no slip

**Found by** an independent model tester of the clients.

**How it showed.** After `account new-key`, one machine bid 900 of its 1,000 under a credit limit. Another, which had only the old key, bid 950 in an auction that closed first.
That bid was sent without `--allow unread`, with a warning afterwards, and the acknowledged 900 ended `unfunded`.

**Cause.** `OwnAuction.unreadExposure` looks only at auctions whose own key the folder lacks. These take the old key, but their bids are sealed for both.

**Fix.** Any amount in another auction that the folder cannot read makes the slip. So beside another machine's write-only bids there, a raise needs `--allow unread` too.

**Test.** `SecondMachineTest.aBidStopsWhileAnExposureIsSealedForANewerKey`.
