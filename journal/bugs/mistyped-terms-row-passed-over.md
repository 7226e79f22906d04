# A mistyped row of terms was passed over

Found by an independent model tester of the standard documents. An O for a 0 in a border's EIC left that border to the row `*`, and it sold with no reserve.

**Cause.** Only an EIC's form was checked, and nothing looked for rows that matched no lot.

**Fix.** `Parties.typed` checks the check character in `--terms` and `--parties`. `account eic` does not, since the example in 6.0.0's manual would then fail. An account's name passes for an EIC only with the right one. A row that matches nothing is named. It is not refused, since one file of terms serves days with different borders.

**Cost.** Made-up codes need their check characters. The manual's own examples lacked them.

**Test.** `OfferedTermsTest.aRowOfTermsIsUsedOrNamed` and `aPartyNeedsTheRightCheckCharacter`
