# Withdrawals found no room once the validator that took the bids was gone

**Found by** an independent model tester that recorded traders' requests under faults.

**How it showed.** A trader with small deposits sent 7,200 bids to a shard of small heaps, which was then an eighth full, and lowered them once. One validator of four was killed.
`bid withdraw --file` left 1,436 standing, and the trader paid. With no fault, another could withdraw only 151 of 180 bids one at a time.

**Cause.** `ChangeRoom` went by the bids that this validator had taken, so what was paid ahead at a dead one was lost. Replacements and withdrawals had one
allowance in the shared room. And a bid from a file paid 1 ahead, while a withdrawal that comes alone takes 3.

**Fix.** The book counts each account's bids with a deposit, in all lanes. Each validator gives an account that paid ahead a quorum's part of those, and an eighth more for batches.
In the shared room, replacements and withdrawals each have three times that part.

The tester suggested any free room for a withdrawal that frees a deposit. Sent alone to 21 validators, one such withdrawal takes 63 entries, so a hundred accounts with deposits of a cent could fill a shard.

**Cost.** With all 21 up, an account that paid ahead for one withdrawal of each bid can use 1.7.

**What is left.** Room that nobody else can take is enough for withdrawals in files. One at a time they also need the shared room, which greedy accounts can use up.
So can accounts with real deposits use up a large trader's, which pays nothing ahead. That is [the same fault](large-traders-shut-out.md) as for its bids.

**Tests.** `ChangesTest.bidsThatAnotherValidatorTookCanBeWithdrawnOneByOneWithNoRoomLeft`, and two cases in `RoomTest` with seven validators gone.
