# A reader took a reply that it was still checking for silence

**Found by** a full run of the tests on a busy machine.

**How it showed.** `SlowLineTest` saw five validators asked for one listing, where four include an honest one.

**Wrong guess.** A slow handshake would rightly bring a fifth question. But on one starved core, with connections opened beforehand or not, the extra questions came in 6 of 10 runs, and always after 4 s or more, when the first reply had just ended.

**Cause.** `Inquiry` checks a reply on another thread. Until that ended, its validator was neither answering nor sending, so every 600 ms another was asked. A slow machine thus fetched and checked more copies of large replies.

**Fix.** A validator whose reply is here is not overdue. A liar gains the time that one check takes.

**Test.** `SlowLineTest.nobodyElseIsAskedWhileAReplyIsBeingChecked`. The test that failed is unchanged.
