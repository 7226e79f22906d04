# Unread replies could take all of the kernel's memory for TCP

**Found by** a model developer, who listed it as a known issue of 4.0.0.

**How it showed.** A client that asked for a large reply and never read it held up to 4 MiB in the validator's socket. By default TCP gets an eleventh of a machine's memory,
so on 4 GB about 90 such connections would use up the pool that the peers' links share.

**Cause.** A reply stopped counting against any budget once the socket had taken it, and one that all readers share never counted.

**Fix.** `SendBufferMeter` sets `TCP_NOTSENT_LOWAT`, so a socket takes little more than it can send. It reads what the socket really holds from `SO_MEMINFO` after each write, and again until that is nothing.
The total has a `Quota` of its own. A connection that is dropped with replies in its socket is reset, which frees them at once.

**Wrong guesses.** A fixed `SO_SNDBUF` would slow distant readers, and 90,000 connections would still hold gigabytes. Resetting every dropped connection gave an error
to clients that were owed nothing, which `HttpsServerTest` caught.

**What it does not count.** A socket that is closed in the ordinary way, as after `Connection: close`, keeps its last packets until the kernel gives up on them.
The kernel ends such sockets itself when its pool runs out.

**Cost.** A system call for each write to a client, receipts included, and a timer for each connection that has written lately. It was not timed.

**Test.** `FramedConnectionTest.unreadRepliesHoldNoMoreOfTheKernelsMemoryThanItsBound`, which reads the kernel's own table of sockets.
