# A client whose connections all led to liars kept its bids there

**Found by** `RehearsalTest.validatorsThatSitOnBidsAndAForgetfulNatCostNoBid`, which failed four of five runs on four cores.

**How it showed.** In one run 32 bids missed, some sent 5 s before the close, while other accounts had receipts in 400 ms. In a run with a median wait of 30 ms, one account still waited 7 s.

**Cause.** A trace of every request showed clients whose only two connections were to the two validators that sit on bids. One slow moment made such a client believe in an outage before it had dialled another. Three rules then held it:

| rule | effect | now |
| --- | --- | --- |
| one try in four may dial | The other tries had nobody left to ask, and came up to 2 s apart | A bid that is held and has no connection left to ask always may, unless receipts are coming slowly |
| a held bid waits until a later bid has a receipt | Later bids went to the liar too, so the backlog got out one bid at a time | A later request's receipt is enough, be it a copy |
| of slow validators, the one last heard is best | The liar's notices made it that one | The one with the fewest unanswered entries is |

**Wrong guesses.** Neither the NAT nor the validators' queues had a part in the traced waits.

**After the fix,** four runs of that day on four cores missed no bid. Their rush waits were 1.1 to 3.1 s. The machine's load varied, and none of them was as starved as the run that missed bids.
Two later runs, on cores that other work also filled, still failed, with 8 and 27 missed bids. [Those had further causes](sitter-in-a-slow-cluster.md).

**Cost.** A client with no receipts at all dials sooner, up to n - q + 1 holders. When a copy gets in, older bids that are held send one too, which only a quicker validator takes.

**Tests.** `SittersTest` has a case for each rule.
