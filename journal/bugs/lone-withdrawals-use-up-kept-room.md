# Withdrawals that come one at a time can use up a full shard's kept room (open)

**Found by** the model that wrote the rules for [room](../room.md), in `RoomTest`. It has not been run on real processes.

**How it shows.** In a full shard with seven validators down, traders withdraw their bids one by one. After about 30,000 in all, an account can run out, and can then only set an empty book.

**Cause.** A lone withdrawal brings a batch, and another that records it. Their headers stay on the heap, so it takes the room of seven entries. One is kept for it, and the rest comes from the spare room while that lasts.

**Two attempts, both reverted.** Each passed the marked test, and broke others in `RoomTest`.

| attempt | what failed |
| --- | --- |
| keep seven for each of an account's withdrawals | four cases. Greedy accounts take what is kept for allowances and first bids, and those who withdraw one by one leave others of a full shard unable to |
| make the spare room a quarter of a lane, and not a 32nd | nine cases. Among them, a standard day beside greedy accounts loses bids, and four times that day no longer fits. It would also only move the limit |

A full shard's 9 million bids, each withdrawn alone, would need 16 GB for headers. So no sharing of 2,800 MiB does it. Headers would have to leave the heap, which is a new design of the lanes.

**A second reader,** a model, agrees with the sum, which is for two headers of 900 bytes. Making withdrawals wait to share a batch would only move the limit too.

**Test, expected to fail.** `RoomTest.inAFullShardAHundredTradersCanWithdrawTheirBidsOneByOne`.
