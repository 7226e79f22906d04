# The desk decoded a book as a form, and logged it

Found by an independent model tester of traders' hosts.

**How it showed.** A program posted JSON with curl's default type. A long book got a bare "Bad Request", and one with `50% hedge` in it went to the log in the clear.

**Cause.** The handler that collects a body also decodes it if its type is a form's, and the decoder's error quotes the body.

**Fix.** The desk drops the type first. Refusing it would have broken programs whose small books work. Validators read bodies in another way. It cost nothing.

**Test.** `DeskApiTest.aBodyIsTakenAsItIsWhateverTypeItClaims`.
