# Good documents were refused

Found by an independent model tester of the standard documents. No capacity document of schema 8.0 could be read. Nor could the states A05 and A37, the resolution `P0Y0M0DT1H0M0.000S` or `8.5E+01` MW. A wrongly declared encoding was refused in the parser's words.

**Cause.** The reader knew two of four spellings of the unit, and one way to write a duration or a number.

**Fix.** `Element` respells all four, `Resolution` reads any whole number of minutes, and the encoding is named.

**Cost.** None.

**Test.** `DocumentReadingTest.anotherSpellingOffersTheSame` and `aWrongEncodingIsNamed`
