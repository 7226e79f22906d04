# A client with no key could fill the heap with headers of HTTP/1.1

**Found by** an independent model tester of the node.

**How it showed.** Validators with 400 MiB ran out of memory in 10 to 20 s. Either 3,000 connections each sent 1,500 tiny header lines and never the last, or 450 sent thirty such requests behind a long poll.

**Cause.** A request was charged when Vert.x handed it over. Before that, the decoder held about 100 bytes for each line of 4, and Vert.x held every request that had been sent ahead, decoded.

**Fix.** `DecoderFeed` gives the decoder 16 lines at a time. It closes a connection whose headers or trailers pass 64 lines. While a request awaits its answer, what follows stays
undecoded and is charged to the connection. Netty limits only the bytes of headers, and Vert.x has no setting for requests that are sent ahead.

**Cost.** A request of HTTP/1.1 with over 64 header lines may lose its connection. Its body is searched for line ends once more.

**Test.** `UnchargedTrafficTest`. Its cases fail without the limit on lines, and without the charge for what waits.
