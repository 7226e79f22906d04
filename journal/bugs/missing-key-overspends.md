# A machine that lacks the new key overspends without a word

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** After a planned change of key, today's auction takes the old key and tomorrow's the new. Both have a credit limit, and the account has 1,000. One machine sets a book of 900 for tomorrow.
Another, which has only the old key, shows 1,000 as free and sets 900 for today. Every command exits with 0, and tomorrow's bid is `unfunded`.

**Cause.** Validators refuse the old key's read of tomorrow's entries. `Survey.read` then goes by their `held`, which is 0 under a credit limit, and raises no alert.

**Test.** `UnreadExposureTest`, which is expected to fail.
