# A bid that was refused, replaced and withdrawn came back with its file

**Found by** a model's reading of the client, and then shown by an independent model tester.

**How it showed.** The row matched nothing, and was placed as new.

**Cause.** A refused bid that a change had followed was left out of the matching.

**Fix.** Once the bid is withdrawn, its refused entries read as overridden, so the row matches one. The script that showed it waited for the word
"Refused", which a lack of funds no longer gives, so a copy was run without that wait.

**Test.** `RepeatedBidsTest.aRefusedBidThatWasReplacedAndWithdrawnStaysSo`.
