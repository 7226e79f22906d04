# The TypeScript client stopped waiting for a result in an outage

Found by an independent model tester of the API.

**How it showed.** All validators were restarted while `client.result` waited. It rejected at once, and the result came a moment later.

**Cause.** `Client.until` let through the failure of one round of all validators.

**Fix.** Failed connections and statuses from 500 up mean "not yet". It gives up when a quorum rejects the request or gives an answer that
does not verify. 2q - n would be too few: so many can be behind a listing while the rest are down.

**Test.** "The wait for a result outlasts an outage" in `web/test/vectors.test.ts`.
