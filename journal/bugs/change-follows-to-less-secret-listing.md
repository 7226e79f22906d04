# A new amount followed its bid to a listing that closed earlier, or was public

**Found by** an independent model tester of secrecy.

**How it showed.** Validators sat on a replacement while the exchange listed the auction again. The command sealed the amount for the new listing by itself, and exited with 0.
With a close half a minute away, the amount was opened an hour early. If a confidential auction was listed again as public, anyone read the losing amount.

**Cause.** `Command` moves a change to any successor of the listing that it was given for. Only bids that were placed again were checked for publicity, and none for the close.

**Fix.** A replacement follows only to a listing that closes no earlier and is as confidential. Otherwise the trader must give it there. A withdrawal follows always.

**Two holes in that fix,** found by the same tester. It took the old close from the validators' word, which seven liars can change for a cancelled listing, and now takes it from the terms that the id hashes. Only the tester's script
shows that. And a change that met the postponement on its way was only told to be given again, so the outcome now has an alert that names the earlier close. It still exits with 3, so a script that repeats the command by the auction's name sends the amount there.

**Cost.** A change that had been sent stays stored and unconfirmed. It goes to a listing that closes earlier only once the trader has placed that bid again. A command that names its auction, and begins after the new listing, gets that listing.

**Test.** `DisclosureTest.aNewAmountDoesNotFollowItsBidToAListingThatIs`.
