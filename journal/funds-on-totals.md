# Funds are judged on totals

Testers overspent from one folder [behind a book](bugs/put-behind-a-book-overspends.md) and [after an award](bugs/award-frees-charged-funds.md). The client judged an instruction by its rise over the present bids, and mixed funds and auctions from different moments.

**The rule.** `Prospects` gives the most that a listing may hold, once for the bids as they are and once for each whole book in doubt. An instruction passes if, in each of those, the total does not grow or fits beside the other auctions' largest. The funds and the auctions come from one answer about the account.

Books for some borders can count in any combination, which needs a bound:

| bound | why not |
| --- | --- |
| every subset | twenty colleagues' books make a million |
| add each book's rise, as 6.0.0 did | one book moves money from border A to B, and the next raises A again. Neither rises, and both together do |
| take each row as a single change | a book that moves money between its lots would need the funds twice |
| **the largest of the books for the same borders, added over the sets of borders** | chosen. A border that two such sets share frees nothing |

So the bound is exact unless books for different, overlapping sets of borders are in doubt together. Then an instruction that would have fitted can stop, and says that it reckons with such a book.

`LoneFolderFundsTest` holds up entries and commits of 40 accounts in two auctions, delivers some, and asks the real tally.
