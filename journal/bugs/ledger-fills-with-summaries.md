# Summaries of ended auctions grow until the ledger is full

**Found by** the model that wrote the control log. It had no test.

**How it shows.** The 100,001st listing of an epoch is refused as `ledger_full`. That is 274 years of daily auctions, or 11 of hourly ones. Nothing crashes or is lost.

**Why the summaries stay.** A summary stops its id from being listed again, which would open a cancelled auction's bids. The ledger has no clock by which to let one go, and audits start from them.
The longest has 741 bytes, and a usual one about 90.

**What was wrong.** The way out was neither told nor tested. A handover gives every auction another id, so the successor takes over no summary. The refusal and the manual now say so.

**Test.** `FullLedgerTest` fills a ledger, hands it over and lists again. It passes without a change to the ledger.
