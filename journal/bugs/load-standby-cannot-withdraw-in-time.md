# A standby machine could not withdraw in time

**Found by** an independent model tester of load.

**How it showed.** An account had set a book of 25,000 rows 40 times. A folder made from its key was still reading 85 s into a withdrawal, and the bid won.

**Cause.** A read fetched, verified, decrypted and looked up every row of every book, though all but the last were swept.

**Fix.** A question may name a revision, below which validators leave out the members of sets. A read that finds over 4,096 unknown entries begins again without any members, and so sees the commits. It then reads from the latest book.
`Skipping` accepts that only if the book is whole and its commit has a receipt, and otherwise tries the one before. A liar can therefore hide nothing. A validator of 4.0.0 ignores the revision, which is slow but right.

Letting each validator choose the latest book would save a round trip. But its index has unchecked entries, so a forged commit could make an honest validator leave out what stands.

**Cost.** Validators keep 8 more bytes for each indexed entry. A read of many unknown entries takes two more rounds. A folder that skipped cannot tell how early an unchanged row ranks in a tie, and its list says so.

**Not fixed.** These still read the past: `bid place` and `bid send`, which must not bring back an earlier book's row, and any read of a settled or cancelled listing. No book is skipped that is later than a plain bid, or than the bid that a conditional change names.
Entries outside sets are never skipped.

**Tests.** `StandbyTest`, in which `itSendsABidWithoutReadingTheSweptBook` is expected to fail.

On four busy cores the tester's script needed a later close to set its 40 books. The withdrawal then took 6 s.
