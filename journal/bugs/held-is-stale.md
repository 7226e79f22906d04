# What an account holds was shown from validators that had not counted it

Known from earlier model reviews. An independent model tester of the trader's library led to the second half.

**How it showed.** Just after a start, validators gave too little as `held`, with no warning. Just after a withdrawal they gave too much,
and the trader's own check of funds, which took the larger of their figure and the folder's, could stop a funded bid.

**Cause.** Deposits are counted behind the bids, and reads waited only for the log.

**Fix.** With `counted=1` the routes of accounts also wait until the books have reached a quorum's tips, and answer 503 if they do not.
`account show` and `exchange accounts` ask so. The check of funds asks so only when the validators' figure exceeds the folder's, and
otherwise goes by the folder. Waiting at every read would have kept bids back while a restarted shard checks its batches again.

**Cost.** Those two commands take a round trip longer, and in a rush as long as validators are behind with their checks, up to 3 s.

**Test.** `RefusalsTest.aValidatorSaysThatItHasCountedTheDepositsOnlyOnceItHas`.
