# After a file meets `no_room`, withdrawals are slow and unconfirmed (open)

**Found by** an independent model tester who tried to keep a trader from withdrawing.

**How it shows.** Four validators have heaps of 230 MB. `bid send` gives 130,000 rows, of which about 58,000 find no room. Each later withdrawal from that folder took 36 to 46 s and exited with 3,
saying that too few validators had answered. Books took about 90 s. All of them acted. After 60,000 rows that fit, a withdrawal takes 3 s and exits with 0.

**Likely cause,** by the tester's reading: every `ListingRead` calls `Sender.lookUp`, which asks again about each slot that has no receipt.

No fix has been tried, and it has no test yet.
