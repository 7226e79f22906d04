# An order that was sent again was kept eight times

An independent model tester of the client port found it by reading. While an order waits, as it does without a quorum, its client sends it again after each status 503. `OrderDesk` kept the decoded copy of each of the last eight callers, charged to nobody once their requests were over. The largest listing counts as 28 MB when decoded. It was shown in the core alone, and not as a full heap.

Callers with equal orders now share one copy, which costs a comparison on the core's thread. A draft that comes with other signatures still has a copy of its own. `RepeatedOrderTest` shows it.
