# A snapshot could move an auction's close

**Found by** a model's review of secrecy. No way to install such a snapshot is known, since its certificate has an honest vote.

**Cause.** `Ledger.restore` took an auction's id and its listing side by side. Bids are sealed to the id, and shares are released at the listing's close.

**Fix.** It hashes each open listing first, and throws before it changes anything. A validator that is given such a snapshot by a quorum stops, and an audit reports it.

**Cost.** Up to eight hashes for each snapshot that is loaded.

**Test.** `LedgerTest.aSnapshotThatMovesACloseIsRefusedBeforeAnythingChanges`.
