# A change undid a colleague's confirmed change of another step

**Found by** an independent model tester of the traders' fixes, before the release.

**How it showed.** With no fault, two desks changed different steps of one lot by reference at about the same time. In 4 of 41 rounds both were confirmed, and one step had its old price again.

**Cause.** The later change read the curve, the earlier one landed and read itself back, and only then did the later one [state the curve again](../one-order.md#a-change-and-its-bid).

**Fix.** A change reads once more after its sweep, and states whatever single word it has covered a millisecond higher. A change that was confirmed had its receipt before that read, so the read shows it.

**Cost.** One more read for each such change. A colleague who was told that its change was overridden may find that it stands after all.

**Still open.** A word that lands after that read stays covered, and so does any if the changing program stops first. A direct or resent one is then lost without a message.

**Since then** [tied changes](../tied-changes.md) have replaced the restating, and its test. `BesideAChangeTest` has what remains.
