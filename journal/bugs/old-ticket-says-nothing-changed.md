# After a restart, the desk answered a book's ticket with 401

**Found by** an independent model tester of the clients.

**How it showed.** The API says that 401 leaves the bids as they were, but the book had been set.

**Cause.** `Gate` refuses an old token in the same way on every route, though a ticket's status stands for that of the earlier call.

**Fix.** A ticket that comes without this desk's token gets 410, as an unknown one does. That leaves open what became of the call. It cost nothing.

**Test.** `OldTicketTest`.
