# One long reply froze the Java client through the close

**Found by** an independent model tester of the clients.

**How it showed.** A liar answered one entry with 60 million `Pending`. The client stood still for 4 s, and every bid given meanwhile was too late.

**Cause.** Any reply might have 64 MB, and answers to entries were decoded on the client's only loop before their count was checked.

**Fix.** A request for entries or receipts says how long an honest reply can be, which is 8 kB for each. A longer one ends the connection at its head. A reply of over 256 kB is decoded off the loop.
Other replies keep the old bound, and were always decoded off the loop.

**Test.** `BiddingTest.aReplyThatIsTooLongForItsEntriesIsNotRead`.
