# "Nothing was sent" was said of a book that was committed

Found by an independent model tester of the connectors.

**How it showed.** A key file was half copied into the folder while a book was being set. The desk answered 400, and the book was charged 910,000.

**Cause.** Every caller takes an exception from `send` to mean that nothing changed. But `send` reads again after sending, and let through whatever that threw.

**Fix.** `Command.send` is split where the entries are stored. Any exception after that becomes an outcome whose rows are all unconfirmed, for
every kind of request and every interface. Only `BookNotSet` still passes, since it is sure. Making key files load more kindly would have mended one trigger. It cost nothing.

**Test.** `RunningProgramTest.aFaultAfterTheSendingIsNoRefusal`.
