# A flood could take the traders' places, and close their connections

Model testers suspected these by reading. None was shown on real processes.

- The places for readers of a result, of the latest ledger and of a listing went to whoever came first. `Places` now lets an account in beside a flood (`PlacesTest`).
- `Quota` weighed a claim by its age, so a huge new one closed every other connection first. It also judged each of an account's connections alone (`QuotaTest`).
- Over HTTP, a long poll that asked for a notice got status 200 at once, and then an error's body or no end. Only entries get a notice there now (`NoticeTest`).
- An exception in `Watchers.scan` would have ended all pushes. The next scan is now planned whatever happens. No such exception is known, so no test shows it.
