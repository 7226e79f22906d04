# A cancelled document of capacity was sold

Found by an independent model tester of the standard documents. The reason A99 on the document or on its points was passed over, and 180 MW were sold.

**Cause.** `CapacityDocument` read the elements that it knew, and dropped the rest.

**Fix.** One check for the document, each series and each point: an element or a reason is used, listed as harmless, or refused. That also refuses peak products, reactive power, a direction and a price, which were all sold as plain megawatts.

**Cost.** More refusals, each of which names its line.

**Test.** `DocumentReadingTest.soIsADocumentOfCapacity`
