# A stopped local cluster lost its ports to a new one

**Found by** a full run of the tests.

**How it showed.** The page's test of an outage killed two validators, and `gavel cluster up` could not start them again: "cannot listen for peers on 127.0.0.1:18021: Address already in use".

**Cause.** A block of ports was claimed only while the JVM that chose it ran, but `cluster up` ends and leaves its cluster standing. Each later cluster took the same block once in about 250 times,
and with it the ports of any process that was down just then. The page's tests start a dozen clusters side by side.

**Fix.** A standing cluster links its blocks to its folder, in the temporary folder. While that folder exists, the same user's other clusters take those blocks last. They are not barred, since forgotten folders would then use up the ports.

**Test.** `AddressesTest`.
