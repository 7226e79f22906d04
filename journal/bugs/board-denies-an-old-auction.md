# After a handover, the board said that an old auction is not listed

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** A link to an auction from before the handover gave "No such auction is listed."

**Cause.** The board [follows the handover](ops-board-ignores-handover.md), and spoke for all clusters though it had asked one.

**Fix.** It says that this cluster has no such auction, and where one from before a handover is. It still does not show that auction, since a page checks everything against one cluster's keys. The commands and the desk do.

**Test.** "pages fit a phone" in `web/test/browser.test.ts`.
