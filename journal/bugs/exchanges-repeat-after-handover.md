# After a handover, a repeated `cancel` or `postpone` cancelled a later auction

**Found by** an independent model tester of the operator's tools and the exchange's orders.

**How it showed.** The exchange cancelled an auction by name and handed over. The new cluster listed that name again, and a trader bid. The same command with the new cluster file then exited with 0, and voided the bid. So did a repeated `postpone`.

**Cause.** Both commands looked for an earlier meaning among the present cluster's auctions only. The trader's commands had been [mended for this](repeat-bids-in-successor.md), and these had not.

**Fix.** If a predecessor has used the name, `cancel` needs the id in its place, and `postpone` needs it as `--id`. The error gives the id.

**An option that lost.** Letting a close with a date through would need no new option. But only names carry over, so the new cluster cannot tell that these lots had that close before.

**Cost.** One more read in a successor. An exchange that reuses a name across a handover must give the id every time.

**Test.** `BidsAcrossHandoverTest.theExchangesRepeatsLeaveTheSuccessorsAuctionAloneUnlessTheyGiveItsId`.
