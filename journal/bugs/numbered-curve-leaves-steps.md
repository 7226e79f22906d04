# A numbered curve left the steps of an unnumbered one standing

**Found by** an independent model tester of the trader's commands.

**How it showed.** A file of two steps was sent, and then one with new prices and a column `line`. Three steps stood.

**Cause.** The first file's steps had line 1 and a hashed line. The second's took lines 1 and 2, and `OtherLines` knew a step only by its reference or its amount.

**Fix.** A file that numbers several bids on a lot and opens a line needs `--further` if a bid with no number would stay, unless references tell the two apart.

**Test.** `WrongBidTest.aNumberedCurveDoesNotJoinTheStepsOfAnUnnumberedOne`.
