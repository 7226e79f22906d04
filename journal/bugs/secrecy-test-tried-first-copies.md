# The attacks on secrecy tried only the first copy of each blind

**Found by** the check of the promises, among the tests that had been made weaker. It was no fault of the product.

**Cause.** [A proved blind](../proved-blinds.md) has 16 copies, and to try every element against each took over five minutes. A share of a later copy would have leaked unseen.

**Fix.** `SecrecyTest` has every key, so it works out which copies have a share in the traffic, and attacks such a copy if there is one. Otherwise it attacks the first, as before. `AllOrNoneTest` tries them all.

**Cost.** One more search in `SecrecyTest`.

**Test.** A new control in `SecrecyTest` leaks a share of the last copies alone, and the bid must open.
