# A folder's earlier change overrode its later, saved book

**Found by** an independent model tester with a checker of histories.

**How it showed.** In an outage of 2.5 s a program raised a bid, and then put an empty book. Both were confirmed, and the raise was charged.

**Cause.** The raise was dated when its read came, after the book. The planner left a later book with no commit out of its rivals.

**Fix.** [A counter](../one-order.md#the-counter) orders a folder's instructions, and its uncommitted books are rivals like any word.

**Cost.** A few system calls for each instruction.

**Tests.** `OneOrderTest`, `ArrivalsTest` and `TimingTest`.
