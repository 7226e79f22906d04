# A postponement after the upgrade drops a step that shares its reference

Found by an independent model tester of marks and stored instructions.

**How it shows.** Under 4.0.0 two numbered steps share a reference, and one is re-priced. After the upgrade and a postponement the other is listed as withdrawn, and `bid again` exits with 0 with 50 of 120 MW.

**Cause.** `View` judges the words of a cancelled listing by the rules of the present one.

**Fix.** A mark in a listing with the old rules ends nothing on other lines, and such twins are placed again without it.

**Cost.** They are then named by their lines or slots.

**Test.** `MisreadMarksTest.stepsThatSharedAReferenceUnderTheOldRulesBothWait`.
