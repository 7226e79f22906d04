# Two more ways to fill the heap

- **A refused stream.** `HostileClientsTest` found it in the first version of [the new charges](../charging-memory.md). A request with too many parameters got status 413, which ended its charge, but its client never ended the stream, and Vert.x kept what it had parsed. 14,400 of them filled 384 MB. The head now stays charged until the stream ends (`HeldRequestsTest`).
- **A signed order of 16 MB,** found by reading. Any key that the exchange ever had could sign a list of three million short names, whose length is checked only once it is decoded. An order's objects are now charged first. The largest listing counts as 42 MB, of a budget that is at least 64 MiB, and so [can be kept out](largest-listing-gives-way.md). `HostileClientsTest` sends such orders.
