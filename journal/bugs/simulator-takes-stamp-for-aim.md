# The simulator took a certificate's stamp for an aim

**Found by** a model engineer, in a sweep of new seeds. Seed 24000923 failed `stamps-follow-honest-clocks`: a validator with a slow clock had acked an aim that its clock had not reached.

**Cause.** The check was wrong, and the validator right. A peer's vote had the same time as the batch's aim, to the nanosecond, and became its recorded stamp. A record is acked by the vote clock, which may be ahead of the machine's.
The check told the two kinds of ack apart by their value alone.

**Fix.** An ack at exactly the time of an honest vote for that batch is judged as a record. A liar's times earn no such exception. That is looser by this one case. An independent model reviewer ran the planted bug that acks an aim early on seeds 1 to 10, and both checks caught the same five days.

**Test.** `AckWatchTest` makes the votes and the ack by hand. The first test replayed the seed, and lost the coincidence when the days began to bid on lines.
