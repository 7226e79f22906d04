# A restarted desk sent nothing until a page was opened

Found by an independent model tester of the desk, in a browser.

**How it showed.** A bid was lowered in an outage, and the desk was restarted with no page open. With a quorum up for a minute, nothing was sent and the old price won.

**Cause.** The resender took its auctions from a map that only a page's requests filled.

**Fix.** `Auctions` asks the cluster whenever the folder has an auction that is not known to have ended: at a start, after a command's bid in a new
auction, and then once a minute. The same search found that one auction with no answer held up the others for 30 s, and that sending a file
paused resending everywhere. Each auction now has its own thread and its own pause.

**Cost.** One read of the auctions a minute from a desk with no page, while it has bids in an auction that has not ended.

**Test.** `outage.test.ts`, "a restarted desk sends its pending changes though no page is opened". It fails if the resender waits for a page. The
tester's steps, scripted, showed the bug on 2.0.0 and do not now.
