# Past the allowance, a book that lowers every deposit is refused

Found by an independent model tester of the clients.

**How it shows.** A curve's two steps have no references, and deposits of 5,000 and 3,000. The next book has 3,000 and 1,000, and uses up the allowance. A third with 2,000 and 500 is refused at every try.

**Cause.** `Booking.chooseLines` deals rows to lines with the same deposit, and the rest in order. So 2,000 goes to the line that holds 1,000, and validators count it as a new bid.

**Fix.** The rest are dealt from the largest deposit down. If any dealing raises no line's deposit, this one does not, and it looks at no amount.

**Test.** `GettingOutTest.pastTheAllowanceABookCanLowerEveryDeposit`.
