# A charge under a credit limit can take a later auction's deposit

**How it shows.** An account has 600. One machine bids 400 under a credit limit, and another, which has not seen that, puts down 500 in a later auction. Both get receipts, the first wins, and the second is unfunded.

**No design honours both receipts.** The money covers only one, so one would have to be refused. Had the first amount been 100, both would fit and must be taken.
Validators see the same in both cases, and any rule that told them apart would let them test a sealed amount before the close.

| option | why not |
| --- | --- |
| the limit leaves out what later auctions hold | it makes the other acknowledged bid unfunded. It also needs an agreed figure from an auction that has no cut, and no deposit could be raised until the settlement |
| a bid under a limit holds all the account's funds | a trader whose bids fit could not bid in two auctions |

A client that has read both auctions refuses the second bid.

**Test, expected to fail.** `UnhonouredReceiptsTest.aChargeUnderACreditLimitDoesNotTakeALaterAuctionsDeposit`.

**A second reader,** a model, agrees that one of the two bids must fail, but not that it must be this one. A receipt under a limit says nothing about funds, and one for a deposit does. So the first option breaks no promise, and this is a known issue.

The fix that it sees: with its seal of an auction under a limit, a validator also reports how far it has voted in each later auction's lanes. The cut fixes those heights, and the limit leaves out the deposits below them.
From its seal until the settlement, a validator answers `busy` to new deposits of the accounts that have bid under that limit. That is seconds, but may fall in another auction's last ones. It changes seals, cuts and the audit, and has not been built.

**An attempt, reverted** ("Try: leave later deposits out of a credit limit, by each validator's own count"). At the close entry each validator took what every account held in other auctions, and left that out of its limit. It changed no format.
The marked test passed: the deposit won, and the bid under the limit was `unfunded`. But the audit of the first auction then failed with three findings, since nothing in its export gives that figure. So a true result could not be told from a false one.
By reading, validators that count a deposit at different moments would also sign different rows, and a restart would count again. The figure must therefore be in the cut, with the later auction's entries as its proof, before that has closed. That is the reader's design above.
