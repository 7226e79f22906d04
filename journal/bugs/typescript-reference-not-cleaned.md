# A reference with a trailing space was another one in TypeScript

**Found by** an independent model tester of payments.

**How it showed.** TypeScript placed `order 17 `. With the same text `bid withdraw` found no bid, and `bid place` put a second beside it. A decomposed `ü` did the same.

**Cause.** Only Java cleaned a reference before hashing it, and its constructors of `Wish` and `BidName` did not either.

**Fix.** All of them do. The sealer still knows a mark that 4.0.0 made of the text as it was given.

**Cost.** The sealer refuses a reference of nothing but blanks.

**Test.** `kept-marks.test.ts`.
