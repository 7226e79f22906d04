# The warm-up shares the cores with an auction

**Found by** a model's review of secrecy and the warm-up. **It is open, and has no fix that keeps the other promise.**

**How it shows.** A process that starts during bidding practises beside the real auction, at a low priority, and ends with two full collections. It stops 5 minutes before the close, so it can delay a receipt but not cost a bid.

**Why it stays.** The warm-up exists to get this JVM's code compiled, so it must run in this process and take its processor time. The next day's auction is open nearly always,
and a restart 7 minutes before a close is promised to be warm in time. So it has to run beside an open auction.

| option | why not |
| --- | --- |
| Wait until no auction is open | A process would then meet nearly every rush cold, at 1,155 µs for a bid against 701, and that does cost bids |
| Pause while real bids arrive | Any bidder could keep every validator cold with a trickle |
| Compile ahead of time | JDK 25's cache holds no machine code ([warm-up.md](warm-up.md)) |

None of these was built, and the delay to receipts was not measured.

**Test.** `WarmUpTest.itLeavesTheCoresToAnAuctionThatIsOpen` is expected to fail.
