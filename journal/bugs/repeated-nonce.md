# A restored machine could give away two write-only bids

**Found** while writing a planted bug for the rule that a bid's key covers its header. That rule assumes that one r may be drawn twice.

**Cause.** A write-only bid drew r and the proof's nonce s from the random generator alone. A virtual machine that is restored with its generator's state draws both
again. Two proofs f = s + e·r with different e then give r to any validator, and so both amounts. Readable bids have different r, and one s still tied
their keys together, so that a refused bid could be read once its twin had opened.

**Fix.** The nonce is random plus a hash of r and the body, in both clients. Validators see no difference. Reserves keep their way, since their
randomness already hashes the amounts, and a repeat must give the bytes that an earlier release gave.

**Tests.** `SealerTest`, and a planted bug in the simulator.
