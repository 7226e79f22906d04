# A change that was still on its way overrode another copy's later one

**Found by** a model engineer, as a lead while it mended [the resending of old changes](older-pending-change-beats-withdrawal.md). It was then shown on real processes.

**How it showed.** In an outage the main machine re-priced a bid twice, and then hung. A standby withdrew the bid, with a receipt and exit code 0.
The main machine went on, its commands delivered what they held, and the account paid 1,900.

**Cause.** A revision was a count. The standby could not know of the two changes, so its withdrawal had revision 1 against their 2.
A command that had been held up also sealed its change again over any rival, however much later that was.

**Fix.** A change's revision is at least `Change.revisionAt` of the time at which it was given, and still above all that the folder knows.
This was first a logarithmic scale in the two bytes that there were, and is now [a date](revision-too-short-for-a-date.md).
A command that finds a change which was stamped after it was given reports that one, and seals no more.

The time is the validators' (`ClusterClock`), if they answer within 250 ms or have before. The difference is stored with the change, so a clock that is
set afterwards no longer misjudges which of two changes came first. The old estimate was the median of seven answers, which six liars could choose. An independent model tester
showed that too, with one fast validator of four.
The new one is the least difference that all seven bear out.

An old copy's replacement is sent before it is compared, and now outranks the other copy's withdrawal at once. It could so have brought a bid back beside its
successor. Therefore a new bid on a lot is followed by a withdrawal with the highest revision of each withdrawn bid there. Where that is missing, the old copy
withdraws again as soon as it has compared.

The first version let a change that was given again keep its stored bytes, and so its first revision. An independent model tester had a standby's change from in between override it.
A change with no receipt is now sealed anew when it is asked for again. A replacement's receipt is looked up first, for a second at most, so that one which did arrive keeps its rank.

That tester also pointed out that a liar could make an old change seem later with the receipt of a copy. A lookup now takes the earliest of its answers.

A second tester found a fault in those fixes. A withdrawal that was sealed anew just after the close was reported as refused, though its first try counted, so the answer
now goes by the earlier tries.

**What lost.**

| option | why not |
| --- | --- |
| Keep one revision until a change has a receipt | a second change in doubt would need two rounds, and the first would stand after a crash |
| Confirm each change with a second entry, some revisions higher | twice the entries, and a second entry that is held has the same fault |
| Put withdrawals above all replacements | a held withdrawal would take out a later, confirmed replacement |
| Compare before sealing | a round trip before every change, and nothing in an outage or the last moments |

**Cost.** A process asks seven validators for the time before its first change, and
at most once a minute after that. Bidding again on a lot after a withdrawal takes one more entry and one more round trip, after the new bid's receipt.

**Test.** `HeldChangeTest`, `WrongClockTest` and `ReaderTest.liarsCannotMakeARightClockSeemWrong`.
