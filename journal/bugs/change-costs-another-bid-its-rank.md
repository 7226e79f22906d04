# A change cost another bid its rank

**Found by** an independent model tester of the traders' fixes, before the release.

**How it showed.** One desk changed a step by reference, and at once put another step again at its old price. That step lost a tie to a later bid, on 2 of 6 lots.

**Cause.** The change did not state a line again that had a later word. So its sweep ended the bid between the old word and the repeat.

**Fix.** It states the bid beneath the later word too. That costs one entry for each such line.

**Since then** [tied changes](../tied-changes.md) have replaced the restating, and its test. `BesideAChangeTest` has what remains.
