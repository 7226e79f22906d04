# TypeScript said `stands` of a bid that could not win

**Found by** a model's reading of the client. The sealer of 5.0.0 then sealed 9,999.00 on a deposit of 1,000.00, and `client.lines` said that it stood.

**Cause.** The sealer knew only the auction's id, and `client.lines` applied the rules of lines and funds, but not those of a bid's content.

**Fix.** `flawOf` holds the tally's rule for quantities and deposits. The sealer throws by it, and `client.lines` says `invalid`. A write-only bid of another program cannot be judged.

The manual's example makes its sealer from the id alone, and seals without waiting. So the sealer takes the listing from those that the program's clients have verified. An id is its listing's hash, so any copy will do.
A further argument would have been plainer, but would have broken every program that follows the manual.

Python's `book()` had a like fault after the result, where it left out three statuses and so listed `unfunded` and `over_deposit` bids. It now lists only `won` and `lost`.

**Tests.** "a bid that could not win is not sealed, alone or in a set", "another program's bid that cannot win is invalid, though it has its receipt", and `test_a_bid_that_could_not_win_is_not_listed_after_the_result`.
