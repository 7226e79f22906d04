# Python gave the book to whoever took the desk's port

Found by an independent model tester of secrecy.

**How it showed.** The desk was killed, another user of the machine listened on its port, and the program's next book reached that user in the clear.

**Cause.** The token proved the program to the desk, and nothing proved the desk. The manual's `desk.json` also left the token readable by all.

**Fix.** Each call opens a connection, has a random challenge signed under the token, and only then sends the token and the book. It fails if that
would need another connection, or a desk that died between the two would leave the same hole. The launcher shuts others out of a file that gets the address.

A Unix socket would need no challenge, but would change the address that every program has.

**Cost.** A connection and a round trip on the loopback for each call. The package needs a desk of 5.0.0.

**The page** has [a fix of its own](port-squatter-gets-pages-calls.md), since a browser gives a script no say in which connection a request takes.

**Tests.** `test_nothing_goes_to_a_connection_that_has_not_proved_to_be_the_desks` and `LauncherTest.aFileThatGetsTheDesksAddressIsItsOwnersAlone`.
