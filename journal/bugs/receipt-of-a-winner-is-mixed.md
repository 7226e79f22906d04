# The receipt of a winning bid was judged as a whole book's

**Found by** an independent model tester's checker of a recorded run, once, on a224e821. It is open, and has no test.

**How it showed.** The day had random faults, key links and a postponement, and the account bid from two machines. `bid receipt`, given the start of a winning row's slot, exited with 0. `audit receipt` then called that file `MIXED`, with 3 bids counted
and 1 overridden, and exited with 1. The result was right. The same check passed in two earlier runs and on the other days of this one.

**Cause.** Not traced, since the run's files had been deleted. By reading, the file named no `member`. `Proofs` leaves that out only if it takes the commit for the bid's last word, and `Complaint` passes over `dropped` if the set is no book.
