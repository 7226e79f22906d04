# The same words stand twice, with and without a line (open)

It was written down as the cost of another fix. 4.0.0 does the same.

**Cause.** Marks join bids by being equal. A bid with no line must be one with its words on line 2, and also with those on line 3, while [those two are different bids](numbered-lines-share-a-mark.md). So no choice of marks is right.

**A failed attempt.** A lone numbered row also sent a withdrawal by the mark of its words. The marked test's history then left one bid. It was taken back for three reasons:

- In the other order, with the numbered row held up, both still stood. The later bid cannot name a random mark.
- By reading, it leaks. Two lines that begin with one price send the same mark, or the second sends none.
- It doubles the entries of every program that numbers its bids one at a time.

Only a rule that compares amounts after the opening would cover both orders, and no list could then say what stands of a write-only bid. That was not built.

**Test.** `FormerLimitsTest.theSameWordsWithAndWithoutALineStandOnce`, which is marked.
