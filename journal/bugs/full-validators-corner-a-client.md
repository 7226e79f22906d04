# Liars with full lanes kept out timely bids

**Found by** a rehearsal of `full_lanes`, which missed 4 bids that were due over a second early.

**Cause.** A client whose five connections all led to full validators went round them, took that for an outage, and dialled one more after each
wait of 430 ms or longer. In the simulated rush such a bid waited 1,818 ms.

**Fix.** A validator that says `busy` within a round trip lacks room and not time. When all of a client's connections have done so, it dials another
at once, until more have been busy than the cluster can spare. The same bid now waits 215 ms. The day on separate machines was not run again.

**On real processes,** two of seven validators had their lanes filled, and 200 new clients with two connections each sent a bid. The longest wait was 445 ms on 2.0.0 and is 78 ms,
with the same median. One run each.

**Cost.** If every lane stalls, each client's three further handshakes come about a second sooner.

**Test.** `OutageTest.aClientWhoseValidatorsAreAllFullDialsAnotherAtOnce`.
