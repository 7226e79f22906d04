# Late bid doubles its reference

**Found by** a model's review of the rules for instructions.

**How it showed.** A further bid or a book that arrives late can stand beside a later bid with the same reference, and outlive the withdrawal of that reference.

**Cause.** The tally does not know that two lines have one reference.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aLateFurtherBidDoesNotStandBesideItsCorrection`, `WrongBidTest.aLateFurtherBidDoesNotOutliveTheWithdrawalOfItsReference`, `WrongBidTest.aLateBookDoesNotDoubleAReferenceThatWasPlacedAfterIt`.
