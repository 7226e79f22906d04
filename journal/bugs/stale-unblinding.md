# A bar could make other traders' bids unopenable

**Found by** a model tester with a checker of its own. Two pairs of honest validators signed different results.

**Cause.** Idle workers make a chunk's W ready for the blinds, and that work was kept by the chunk's heads. A bar has the chunk combined again, perhaps by other
members. If the barred bid had already got a link, the heads stayed the same, so the old W met the new members' blind. A validator trusts the keys that it has computed.

**Fix.** The work is kept with the combination that it was made from. Everything else that an opening keeps was read for the same fault: shares go by position, a witness's sums by
the claim's bytes, and signatures on amounts exist only once the heads are final.

**Test.** The simulator's scene `RECOMBINED`, with this as a planted bug.
