# A unit that a condition or a text's format showed was ignored

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A cell that showed `1,200.00 NOK` through a conditional number format was bid as 1,200 euros. So was a text with the format `@ "NOK"`.

**Cause.** Only a number's own format was read. The xlsx library reads no conditions, and gives no format for a text.

**Fix.** A cell must fit every number format that a condition could give it, since Gavel works out no condition. A text is read with the words that its format adds. A sheet may have 1,000 ranges with such conditions. The workbooks were written by libraries, and no spreadsheet program was at hand to show them.

**Test.** `PassedOverTest.aConditionMayShowAnAmountInAnotherUnit` and `aTextIsReadWithTheWordsThatItsFormatAdds`.
