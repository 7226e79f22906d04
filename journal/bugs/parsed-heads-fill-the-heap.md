# Parsed queries and Accept headers filled the heap

An independent model tester of the guards began 9,000 requests on one connection, each with 1,000 parameters or 2,000 accepted types, and sent no bodies. The validator ran out of memory within 15 s.

A request was charged for its text, while `Request` and Vert.x kept objects for each item, at 20 to 50 times that.

Nothing that is parsed from a head is [kept uncharged](../charging-memory.md) now, and a query has at most 32 parameters. A bid's query is decoded up to five times. `ApiTest` and `HostileClientsTest` show it.
