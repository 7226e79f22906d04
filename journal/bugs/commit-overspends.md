# Validators took a book that did not fit the funds

**Found by** a model reader of the code, and shown in tests.

**How it showed.** Each of these got a receipt from one validator that had seen everything, and left a bid unfunded at the tally.

- A book beside a plain bid, or beside a later bid. It was judged as if it ended those.
- A set that does not sweep, whose raises were not among its last 256 members, or whose members followed its commit.
- A bid just after a commit. The commit held nothing until its batch was firm, which in a stalled lane takes seconds.

**Fix.** A commit is first judged by an upper bound. That is exact for the usual book, which is later than all its key's bids. If it does not fit, `Scales` weighs it line by line as a walk,
and a large one is `busy` until that ends. A commit that the cut may leave out holds what it would add.

**Weighed and dropped.** Looking at only the latest 256 lines cannot tell which rows a later bid overrides, and so refuses books that fit. Looking at all of them at once lets one account stop the core.

**Cost.** A large book that may not fit takes another try. Each key takes 8 more bytes, and so does each set.

**What stays.** A validator counts the deposits of members in other lanes a moment late, as it does those of bids. The client's own check and the tally cover that.

**Test.** `CommitsTest`.
