# The largest listing gives way to any account's memory (open)

An independent model tester of the client port found it on heaps of 384 MB, where clients have 64 MiB. While an account held 6,000 or 8,000 unfinished requests (from about 27 MB; 4,000 did no harm), each connection that sent a listing of 50,000 lots with names of 64 characters was closed. One of 28,000 lots with short names was listed beside 8,000.

That order has 13.7 MB, takes 30 MB while its array grows, and counts as 42 MB once it is decoded. Its connection has proved no account, and strangers give way first once they hold a quarter of the budget. By that rule it is safe from a budget of about 170 MB, which is 1.3 GB of free heap.

Room of the route's own for the decoded objects would leave the body's 30 MB. A whole fix must know the exchange's connection before the body comes, and keep room for it. `LargestListingTest` is marked.
