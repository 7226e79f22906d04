# A change by reference undid a colleague's withdrawal of another step

**Found by** an independent tester of the traders' fixes, before the release.

**How it showed.** One desk withdrew line 2 during a short drop of its line. Another replaced step `a` by its reference. Both were confirmed, and line 2 was charged.

**Cause.** To keep the change on its bid, the client stated the lot's other bids again with the change's later date.

**Fix.** A change is [tied to its bid in the tally](../tied-changes.md), and nothing is stated again. That also keeps a step withdrawn whose reference a late book puts on a numbered line, and holds on a lot of any size.

**Cost.** A new flag in entries, and a rule that is applied after the opening.

**Tests.** `BesideAChangeTest`, `MovedBidsTest`, and `UnorderedTest.aStepStaysWithdrawnThoughALateBookNumbersItsLine`.
