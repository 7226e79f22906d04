# A draft with a raised height looked the same, and did not lapse

**Found by** an independent model tester of the exchange's orders.

**How it showed.** The height in an unsigned draft was raised. Two keys signed it, a later order gave the account another key, and the draft still acted.

**Cause.** The height says which orders a draft follows, and its signers could neither see it nor check it.

**Fix.** A draft carries the signatures of 7 validators on a height that is no lower, with the cluster's roster, and `sign` checks them offline. `show` prints the height, and also what it had left out: a placement's addresses and pins, and a successor's addresses.

**Cost.** A route, and a few kilobytes in each draft. A draft of 6.0.0 takes no further signature until `send` has added the proof.

**Test.** `SentDraftsTest.nobodySignsAHeightThatTheLogHasNotReached`.
