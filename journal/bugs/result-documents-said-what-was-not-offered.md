# Result documents said what was not offered

Found by an independent model tester of the standard documents. Intraday rights were called daily. Two cables on one border gave one series with overlapping periods. A month had the resolution `PT43200M`.

**Cause.** The listing dropped the contract's type, which `ResultDocuments` guessed back. Series were grouped by border alone, and steps were always minutes.

**Fix.** `Product` keeps the offered type. Lots that overlap are laid on tracks, with a series each. A step of the calendar is written as one, in a period of its own.

**Cost.** A lot from a document has up to 8 more bytes in its listing. Old listings keep their bytes, but a month's documents now differ from those that 6.0.0 wrote for it.

**Test.** `ResultDocumentsTest`
