# A reload in an outage hid every bid

Found by an independent model tester of the desk, in a browser.

**How it showed.** With fewer than 2q - n validators up, a reloaded page showed no bids and could take no withdrawal.

**Cause.** The page drew nothing until it had the funds and the auctions.

**Fix.** After 2 s it shows the auctions that the desk last heard of, with the funds as not known, and says that the folder has not been compared.
The desk keeps that list in the account's folder, so a restart in the outage works too.

That alone was not enough. A browser has six connections to a host, and each request that waits for validators held one for up to 30 s. The
second or third withdrawal then waited in the browser, under a notice that it was on its way. Now the desk answers a slow request with a ticket
after 0.5 s (`Tickets`), and each request has its own thread.

**Limits.** A desk that has never heard of the auction cannot show it. One that was started in the outage can withdraw, but needs one
validator for the listing before it can re-price.

**Cost.** An answer that takes over 0.5 s shows up to 0.2 s later.

**Test.** The first two cases of `outage.test.ts`. Both fail on 2.0.0, and the first also fails without the tickets.
