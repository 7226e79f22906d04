# A client with no key could fill the heap with answers to its pings

**Found by** an independent model tester of the node.

**How it showed.** 285 connections of HTTP/2 each sent 9,900 pings and read nothing. A validator with 400 MiB ran out of memory.

**Cause.** Netty answers pings and settings itself, and limits the waiting answers only for each connection, to 10,000. Only requests and their replies were charged.

**Fix.** `WaitingWrites` charges a connection for every write that waits for its socket, past the first 16, whoever made it.

**Test.** `UnchargedTrafficTest.soAreTheAnswersToPingsOfHttp2ThatWaitBehindAnUnreadReply`. It fails with the fix taken out.
