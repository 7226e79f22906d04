# Bar between listings voids nothing

**Found by** an independent model tester of the trader's commands.

**How it showed.** A revocation or a suspension between a cancellation and the new listing keeps instructions that should be void.

**Cause.** A folder knows only of bars that reached some listing.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aSuspensionBetweenListingsVoidsWaitingBids`, `WrongBidTest.aRevocationBetweenListingsLetsEveryRowBePlaced`.
