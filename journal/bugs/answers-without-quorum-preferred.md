# Validators that heard no quorum were believed while a quorum would have answered

**Found by** an independent model tester of the clients, as two finds.

**How it showed.** One liar marked its true answers as without a quorum, and over half the commands stopped with exit code 3. And with two of six validators cut off and the rest slow,
`bid list` called a bid acknowledged in an auction that had been postponed.

**Cause.** `Inquiry` settled at the first 2q - n answers that agreed, and one mark tainted them all. The trader's commands did not look at the mark, since they relied on the comparison failing,
but validators list the entries of a cancelled auction too.

**Fix.** Marked answers count only when there is nobody left to ask. After any such answer, a comparison is whole only once a quorum has told the auction's stage.

**Cost.** Without a quorum a question now goes to every validator, and waits 0.6 s for those that are silent.

**Test.** `ReaderTest.norSayThatThereIsNoQuorum` and `ReturningCopyTest.noBidIsSaidToStandOnTheWordOfValidatorsThatMayHaveMissedACancellation`.
