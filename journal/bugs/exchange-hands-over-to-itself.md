# The exchange alone could read every bid, by a handover to itself

**Found by** an independent model tester of secrecy, on real processes. Every release whose clients follow a handover had it.

**How it showed.** The exchange made validators of its own with `validator roster --after`, and gave `exchange hand-over`. A trader with the true cluster file followed, and `bid place` exited with 0. The exchange had all the
key shares, and read the amount an hour before the close.

**Cause.** Validators voted for a handover on the exchange's signature alone, and clients take that block as the old cluster's word for the new key.

**Fix.** A validator proposes or votes for a handover only if its key folder has a share of that cluster, or its administrator has run `validator accept`. So 13 validators and the exchange cannot make the block.
Until then the order waits as an early cut does, and holds up no other. The ledger's rules are unchanged, so old logs replay. `hand-over` asks first, and says how many have accepted.

An overlap of the two rosters would not do, since a roster can name an identity without its holder. Nor would the share file's name, which has only 48 bits of the id.

**A hole in the first fix.** It looked only for the present form of the order, on the wrong guess that the form of 1.2.0 was retired. The same tester read the amounts again through that one. Validators now ask
the code by which clients follow. The tester also suspected a cancellation and a handover in one block, but an order has a block to itself.

**Cost.** One new command, which is needed if fewer than 14 members stay with their key folders. A validator that still runs 4.0.0 votes for any handover.

**Tests.** `SuccessorVotesTest` and `UnacceptedSuccessorTest`.
