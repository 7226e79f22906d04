# TypeScript's new price after a postponement was another bid

**Found by** an independent model reader of 5.0.0, as a lead.

**How it showed.** On real processes, the command line placed two bids, the exchange postponed, and TypeScript re-priced both lines. `bid withdraw` by the old slot, and by the reference, then exited with 1, and both bids stood.

**Cause.** A bid keeps the mark that the sealer has seen on its line, and `lines` read no cancelled listing.

**Fix.** It reads them once for each sealer, for their marks alone.

**Cost.** That read. If it fails, as for an archived listing, `lines` goes on without it and tries again at the next call.

**Test.** `again.test.ts`, "a bid that the client re-prices after a postponement keeps its reference and its old slot".
