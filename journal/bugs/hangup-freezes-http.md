# Two connections that hung up on unread replies froze a validator's HTTP

**Found by** an independent model tester of the API.

**How it showed.** After 9,000 unread replies on each of two connections, nothing over HTTP was answered for 19 to 27 s.

**Cause.** Each waiting write fails by itself, and Vert.x tells every stream about each failure.

**Fix.** `FirstWriteError` passes on only the first failure of a connection, and closes it.

**An option that lost.** Not reading from a connection that cannot be written does not help against long polls, which are all read before any reply waits.

**A lead of the same tester.** Four long polls could hold all of the board's connections to another shard. The relay now asks with no wait, as the board itself does.

**Test.** `HeldRequestsTest.aHangUpIsNotToldToEveryStreamForEveryUnreadReply`, and `ShardRelayTest`.
