# A TypeScript bid that was sealed again kept its false date

**Found by** an independent model tester, with a clock that gained a tenth.

**How it showed.** A bid was rightly `misdated`, and was sealed again. That was dated 8.5 s ahead, beat a later withdrawal, and was charged.

**Cause.** The sealer dated each entry above all that it had sealed, the unsent one too.

**Fix.** It keeps entries with unchecked dates apart, and forgets those that the next reading refutes.

**Cost.** A second copy of what the sealer has seen.

**Test.** `lines.test.ts`.
