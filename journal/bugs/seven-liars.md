# Seven liars can make honest validators sign a false result

**Found by** a model reviewer of secrecy, by reading. It is open, one past the fault model, and has no fix while any 14 of 21 must give a result.

**How it shows.** A validator takes amounts and signatures on the word of 7 witnesses. If all 7 lie, it signs a false result, which only an audit shows.

**Why there is no fix.** Gavel promises results from any 14 of 21. Two sets of 14 may share only 7, so 7 liars can tell each set a different story: they can drop an acknowledged bid from the cut, or fork the log.
No protocol that finishes with 14 withstands them.

**What could be done, and why it is not.** If every validator checked every key and signature, 7 liars could still change a winner by dropping a bid, so no promise would be gained.
The [work that the witnesses save](../less-work-for-each-bid.md) would return, on machines that are nearly full at the peak, and timely bids would be missed on every day.

**Test.** `LiarsTest.amountsAreRightEvenWithOneLiarTooMany`, which is expected to fail.
