# "The auction has closed" was said of bids that counted

Found by an independent model tester of the clients, with the command line and with the TypeScript client. Two earlier model reviews had
noted parts of it: two liars and a fast clock could make a client give up, and a settled auction answered `closed` about any receipt.

**How it showed.** A bid was certified, and its program stopped before it stored the receipt. Sent again after the close, to validators
that were cut off or 15 s after the settlement, it came back as refused. It had won its lot.

**Cause.** `closed` meant three things: this process has sealed, the cut lacks the entry, and the auction has left memory. Only the second
says anything about the entry. The clients made up for that with what they remembered of their own copies, which ends with the process.

**Fix.** `closed` now has the one meaning, so released clients gain too.

- After its seal a process holds an entry until it has checked the whole cut, and then gives the receipt or `closed`. With no cut in 8 s it
  says `Pending`. If only its own clock has reached the close it says `not_ready` at once, so that the client loses no time.
- For an auction that has left memory, `Intake` looks the slot up in the stored rows. A question about a receipt gets `Pending`.
- The Java client believes `closed` from 2q - n validators like any other reason, and no longer from two. It is then final, whatever
  copies are out. `LateReceipts` and its TypeScript twin went, since sending the entry now asks the same question.

A `closed` with a retry hint, to mark it as provisional, would have been less work. Released clients would have gone on believing it.

**Cost.** A late bid is refused only after the cut, some tenths of a second, and takes seven validators where it took two. Its client
may dial two or three more during the opening. With no quorum at the close it stays unknown.

**Tests.** `RefusalsTest.onlyAnEntryThatTheCutLacksIsCalledLate`, two cases in `LastReceiptsTest`, and
`BiddingTest.aFastClockAndTheMostLiarsDoNotStopABid`. The simulator holds every honest `closed` against the cut.
