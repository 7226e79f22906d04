# A change that had lapsed kept its deposit held

**Found by** an independent model tester of the trader's tools.

**How it showed.** One machine withdrew a bid, and another lowered it in an outage. No bid stood, and yet a book in the next auction was refused for lack of funds until the first had settled.

**Cause.** Validators never judged a conditional change. Its line held enough for either outcome until something overrode it. So a conditional withdrawal that did count freed nothing either.

**Fix.** `Conditions` judges a line's changes by its top, its floor and their mark, again whenever one of those has news. A change that has lapsed holds nothing, and a sole one that stands holds only its own deposit.

**Wrong turns.** A comparison with the tally's rules on 200,000 random histories found three cases in which my first forms held too little. In all of them a sweep had the very revision of a change.

**What stays.** The book keeps no line's history. It still holds the larger deposit if several changes from outages wait on one line and nothing before the first has ended them,
or if a bid with no mark has come between. A later change or withdrawal of the line frees that.

**Cost.** A row for each line that has had such a change.

**Tests.** `GettingOutTest.aChangeThatHasLapsedHoldsNoFunds`, and three in `MarksTest`.
