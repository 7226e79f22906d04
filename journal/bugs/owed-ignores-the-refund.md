# `account winnings` said that refunded money was owed

**Found by** an independent model tester who played a week of trading.

**How it showed.** After a curtailment had refunded 200 of 500, the text and the JSON's `owed` said 500.

**Cause.** The total was the sum of the charges.

**Fix.** `owed` is `charged` less `refunded`, and the JSON has all three. That of `exchange settlement` has the refunds' total, as its text has. Python and the desk give each award's charge and refund, and no figure for what is owed.

**Cost.** A script that took the refunds off `owed` itself must stop doing so.

**Test.** `CapacityCommandsTest.anAmendedAuctionClearsAtItsNewOffersAndIsCurtailedToTheCent`.
