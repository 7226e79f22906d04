# Two successors waited for each other

Found by a model reader: with a bare quorum, both stayed in `refilling`. Replaying that on seven real processes showed worse. If both moved at the same moment, neither ever voted, and the shard stood still.

**Cause.** A successor withheld three answers until a quorum had given it the same ones: its memory, the batches that it lacks, and a cancelled auction's tips.

**Fix.** Each answer now waits only for the old machine. The successor first takes that one's memory alone, and is then as good as a restart on its disk. It never says that it lacks a batch which the old machine promised, and it adds that one's tips to its own.

**Cost.** A move asks for the memories twice.

**Left.** A spare learns from at most one refilling disk, and from none among 4 validators. Three moves at once with a bare quorum, or two among 4 with one down, still wait for a peer to return.

**Tests.** `RunningReplacementsTest`.
