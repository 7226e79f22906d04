# A withdrawal stayed pending behind the same folder's earlier change

**Found by** an independent model tester of the trader's clients.

**How it showed.** In an outage a desk of 2.0.0 raised a bid to 1,900, which validators held. It was upgraded, and withdrew the bid. Once the quorum was back the withdrawal was `overtaken` until the close, and 1,900 was charged.

**Cause.** [An earlier fix](late-dated-change-overrides-counted.md) has validators take a counted change's stamp for its date. The folder knew which came first, but sent the same bytes again.

**Fix.** A change that is overtaken by one which its folder had before it is sealed anew, dated from that one's stamp (`Revisions`).

**Cost.** A second entry, in that case.

**Test.** `HeldChangeTest.butThisFoldersOwnCountedChangeThatArrivesLateOvertakesNoLaterOne`.
