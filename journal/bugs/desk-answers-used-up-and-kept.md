# The desk lost an answer to a colleague, and kept others until its heap was full

**Found by** an independent model tester of the desk.

**How it showed.** A program got 410 for its ticket, because an open page had collected the answer. And 18 collected previews of 60,000 rows ended a desk with 700 MB.

**Cause.** `Tickets.collect` removed an answer for whoever asked first, while the task that was to expire it held on to it and to the request. `Backlog` was a second store, with other rules and no limit in bytes.

**Fix.** `Tickets` alone keeps answers, as encoded JSON, for ten minutes and within an eighth of the heap. Collecting removes nothing. For room, large answers that were collected go first, so previews cannot push out a program's short answer. An instruction that has ended lets go of its request and its answer.

**Test.** `TicketsTest`.
