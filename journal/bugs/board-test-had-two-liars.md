# A test of the board had two liars now and then

Found by a model reviewer, who ran the suite in a fresh clone.

**How it showed.** `BoardRoutesTest` failed once, with the board showing an open auction as cancelled.

**Cause.** The test. Of four validators, the first to be asked was to lie. It looked whether a lie had been told, and then noted its own.
The board asks two at once, so both could pass the look. Two of four are past the fault model, and the board rightly believes them.

**How we know.** With a pause of 50 ms between the look and the note, validators 2 and 3 both lied, and the test failed in the same way.
With the look and the note made one step, and the same pause, it passes. So the board withstands one liar, even a slow one.

**Fix.** That one step. The assertions are as they were.
