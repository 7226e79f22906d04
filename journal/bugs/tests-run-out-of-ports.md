# The tests ran out of ports

**Found by** a full run of the tests.

**How it showed.** Near the end of the commands' tests, `WithdrawLotsTest` could not start its cluster: "no ports are free".

**Cause.** Each local cluster claims a block of 64 ports until its JVM ends, though most use eight. There were 281 blocks, and the tests had come to start about as many clusters.

**Fix.** A block has 32 ports, which makes 562 blocks. The first try was 17, but then a default metrics port, 2,000 above the API's, could fall on another small cluster's. Blocks are still never given back.

**Test.** None of its own: the full suite shows it.
