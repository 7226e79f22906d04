# `exchange cancel` said "cancelled already", and the auction sold

**Found by** an independent model tester of clients' records under faults.

**How it showed.** Two of six validators were cut off before a postponement, and the other four paused for 5 s. `exchange cancel NAME` exited with 0, and the new listing went on and charged.

**Cause.** Once the others were 600 ms late, a read took the word of validators that heard no quorum, and only counted that in the client. Each caller had to remember to look at the count, and few did. So the name led to the first listing, whose cancellation the log then called a repeat.

**Fix.** Such a read now fails in `Inquiry`, unless its caller gives it a `Doubt`, or the answer is final. That holds for refusals too: before, only "not found" was doubted, so a readmitted account could be told that it was suspended.
`ClusterAction` owns a command's doubt, and turns its success or refusal into exit 3. An urgent command still finds its listing without a quorum, so that the order can be held. If the log then calls that order a repeat or
refuses it, the command starts again with a quorum's reads. A trader's command and `results --wait` may outlast the outage, so they succeed if a quorum confirms their choice of auction at the end.

The same change stops `pay-out` from reporting no record on a minority's word, and `settlement` from passing off an older namesake's charges.

**Rejected.** Failing every such read outright would have kept a folder that had never heard of the auction from storing a bid in an outage.

**Cost.** In an outage, a command that names an auction by its name exits with 3 after printing, even if that auction has ended. An urgent order by name takes up to 2 s longer there. `Client.answersWithoutQuorum` is gone.

**Test.** `StaleAnswersTest` goes through every command, route of the desk and read of the library, and fails for one that it does not know.
