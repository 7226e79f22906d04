# A dated change that arrived late overrode a later counted one

**Found by** an independent model tester of the command line.

**How it showed.** In an outage a 3.0.0 client stored 190 for a bid. Afterwards a program of 2.0.0 lowered that bid to 50, with a receipt. The 190 then arrived, and was charged.

**Cause.** [Any date outranks any count](revision-too-short-for-a-date.md), and a count does not say when it was given.

**Fix.** Its stamp does say by when. A validator refuses a dated change as `overtaken` if the bid's last change has no date, and a later stamp than that date (`RivalChanges`).
A validator that was paused or cut off is the likeliest to hold such a change, so one that is over 3 s old first waits for a current book.
The reason can pass, so the sender is told that the change is unconfirmed. `Trader` gives it up, as it did when it found the rival first. Asking again makes a new date.

The first version broke `Trader`'s repeat of another copy's counted withdrawal, which had the date of the replacement that it shuts out, and stayed pending for good.
A change is now dated no earlier than the stamps of the undated ones that its folder knows.

**Cost.** A dated change that is over 3 s old waits up to 0.1 s and a round trip longer, or 6 s at a validator whose book cannot catch up. None waits in the last 10 s.
A counted change that was given first, and stamped after a dated one was given, has that one refused until it is given again. There is a new `Reason`, which only senders of dated changes get.

## What stays open

A counted change can still have a receipt and not count, beside another client's dated one:

- A liar can put either change in its own lane.
- Two honest lanes can take them at once, each before it has heard of the other's.
- A validator goes by a book that may lag in the last 10 s, in a crowd, or for a dated change that is young or has waited in vain.

| tried or weighed | outcome |
| --- | --- |
| Make every counted change wait for a current book | Built. It mends `evenInTheLastSeconds`. But of 60 withdrawals in the last 600 ms of a calm simulated auction 9 missed the close, where 1 does, and one sent 3 s before it to a lagging validator was `closed`. That charges sole senders of 2.0.0, who are far more, and leaves the first two cases. Taken out |
| Let the tally date a counted change by its stamp | The cut is the same whether that change was given after the dated one, or before it and held up. Any rule is wrong in one of the two, and this one would wrong the upgraded client |
| Have voters refuse the second | Each half of them may have voted for one first, and both lanes would stop for good |
| Refuse all counted changes | No program of 2.0.0 could withdraw, and a liar could still give it a receipt |

So no fix is complete while 2.0.0's programs work. Upgrading every program that changes the same bids ends it.

**Test.** `HeldChangeTest.aCountedChangeOutlastsAnEarlierDatedOneThatArrivesLate` with the two cases after it, and `RefusalsTest.norADatedOneThatWasGivenBeforeACountedOneGotItsReceipt`.
`RefusalsTest.aDatedChangeAndALaterCountedOneThatArriveTogetherDoNotBothGetReceipts` and `evenInTheLastSeconds` are expected to fail.
