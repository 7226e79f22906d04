# Two limits of a cancellation, which have no fix

Both were **found by** models' reviews of secrecy and of the exchange's orders, and both stay open.

## A cancelled auction's bids are safe from 6 validators, not 13

After the listed close, 13 liars and one honest validator that missed the cancellation are a quorum. They can log the close with it, and it gives the 14th share.

That validator sees exactly what it would see if the 13 were honest, the other 7 were down and nobody had cancelled. In that case it must release, because results are
promised whenever 14 are reachable. So no rule for it can refuse the one and allow the other.

| option | why not |
| --- | --- |
| A release needs the exchange's word, given after the close | The exchange would run a server, and could withhold any result |
| A release needs more than 14 validators | Results would stop with 14 up |
| Validators delete their share for that auction | One key serves all auctions, and the validator that matters has not heard of the cancellation |

**What was done.** A process that has logged the cancellation never releases, so the limit ends once every honest one has. `cancel` and `postpone` now ask every process and
name the validators that have not. That takes up to 4 s more if one is silent, after the new auction is listed. `CancellationReachTest` covers it.

**Test, expected to fail.** `CancellationsTest.aCancelledAuctionNeverClosesAtAnHonestValidatorThoughAlmostAQuorumLies`.

## A cancellation without a quorum may not hold

If 7 or fewer hold it, the other 14 cannot tell it from none, and must publish the result. With 8 to 13 holders, the same goes for the validators that lack it
together with 6 holders that lie. Making a returning quorum wait for the absent or for the exchange would break the promise of results with 14.
The command already exits with 3 and says which case it is, so nobody is told that a cancellation holds when it may not. Nothing was changed.

**Test, expected to fail.** `CancellationsTest.oneThatReachesOnlyValidatorsOutsideTheReturningQuorumHolds`.
