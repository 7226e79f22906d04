# `--trust` could not start an audit chain among overlapping auctions

**Found by** an independent model tester of the operator's tools.

**How it showed.** If each auction was listed before the last had settled, every audit stayed `UNCHAINED` and asked for the one before. Trust that the chain already recorded was ignored.

**Cause.** Only an export's first checkpoint could be trusted or proved, and every settlement after it needed its own audit.

**Fix.** The replay works out each checkpoint in the export. One that is trusted, or that the chain proves, closes every gap before it, and the report names the last.

**Cost.** One snapshot for each settlement in an export.

**Test.** `AuditTest.aChainCanBeginAtAnAuctionThatWasListedBeforeTheLastOneSettled` and `anExportThatStartsBeforeTheChainsFirstLinkFollowsFromThatLink`.
