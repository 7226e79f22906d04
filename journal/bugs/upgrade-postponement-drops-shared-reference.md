# A postponement after the upgrade drops a step that shares its reference

Found by an independent model tester of marks and stored instructions. It is not fixed.

**How it shows.** Under 4.0.0 two numbered steps share a reference, and one is re-priced. After the upgrade and a postponement the other is listed as withdrawn, and `bid again` exits with 0 with 50 of 120 MW.

**Cause.** `View` judges the words of a cancelled listing by the rules of the present one.

**Test.** `MisreadMarksTest.stepsThatSharedAReferenceUnderTheOldRulesBothWait`, expected to fail.
