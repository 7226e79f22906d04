# A connection that came just as a process started was lost

**Found by** a model's runs on many machines: one process of 462 logged a stack trace from Vert.x as it started.

**How it showed.** The client's connection was closed unanswered, and it had to dial again.

**Cause.** Vert.x asks its acceptor's thread to open the port, and only then gives the port an event loop. If the asking thread stands still in between, a connection finds none.

**Fix.** `ListeningTransport` opens a port without reading from it, so connections wait in the kernel until the server says that it is whole. The API, the metrics and the desk all use it.

**A failed first test** stalled the event loops after they had asked for the port. It passed without the fix, since the gap lies inside that one call.
On a real process it took a debugger's breakpoint there to show the loss, and to show that it is gone.

**Cost.** None.

**Test.** `FirstConnectionTest`.
