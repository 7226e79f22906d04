# In an outage the page's dialog undid a cut of megawatts

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** The trader cut 70 MW to 10 in an outage, and then typed only a new price. The dialog had filled in 70, and 70 MW were bought.

**Cause.** The dialog took its megawatts from the bid, and ignored the change that was pending.

**Fix.** It starts from the pending replacement, and says so.

**Test.** `web/test/desk-megawatts.test.ts`, "a new price in an outage keeps the megawatts of the change before it".
