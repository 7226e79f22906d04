# Strangers could close an account's connection, and hold up its thread

**Found by** models that read the API's code against its promises, after floods on separate machines had [cost bids](../strangers.md).

**How it showed.** There were three faults, each shown on one real server.

- Past the bound on requests or bytes, the connection that held most was closed. A crowd of strangers that each held little made that an account's.
- Past the budget for large bodies, the oldest was refused, whoever had sent it.
- On an HTTP thread an account's bid waited for one read of every stranger that had sent anything.

**Cause.** Only the table of connections and the threads for frames told strangers from accounts.

**Fix.** While strangers hold over a quarter of a bound, only they give way. With less they compete as before, or one account could keep every newcomer out.
On the HTTP threads strangers now pass the same gate as on their own, so a known connection waits for one turn of each of two queues at most.

**What has no fix.** Until a connection has proved an account, nothing tells a trader from a stranger at the same address, and the proof needs a handshake first.
So strangers' handshakes take processor time, and any limit on that time is a limit on traders who have just connected. A flood can therefore still cost the last bids on
machines that are nearly full. The 900 ms were measured on 2.0.0, on separate machines, and not again.

**Cost.** A stranger's HTTP request waits for the thread's next look at its sockets.

**Tests.** `HttpsServerTest.strangersGiveWayToAnAccountThatHoldsMoreThanAnyOfThem`, `BodiesTest.strangersGiveWayToAnAccountThatBeganBeforeThem` and `StrangersTurnsTest`, whose second case is expected to fail.
Each of the three fails with its part of the fix taken out.
It replaces a test that asked for a thread without strangers. Vert.x cannot move a connection, so the new one counts the strangers that are served first.
