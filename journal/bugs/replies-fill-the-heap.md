# Replies filled the heap before they were counted

Independent model testers of the limits and of the rolls found two ways. An account asked 20,000 times for a list of auctions that amendments had made 896 KB long. Or it asked once for an extract of eight books, which is 170 MB as JSON.

A reply was charged only when its connection next wrote, which waited behind the encoding of all the others. An extract was bounded for each auction and not in all.

Replies are now [charged as they are encoded](../charging-memory.md), and an extract has at most 32,768 entries. An account with larger books reads the rest by pages.
`RollQuestionTest`, `QuotaTest` and `HostileClientsTest` show it.
