# An open desk called a bid sealed for a minute after another copy withdrew it

**Found by** a model developer, from an independent model tester's lead.

**How it showed.** A copy of the folder withdrew a bid. Half a minute later the desk still showed it as *Sealed*, with no doubt.

**Cause.** The page had the folder compared once a minute, since that takes a question to each of a quorum.

**Fix.** The validator that a visible page asks about the quorum, every two seconds, is now also asked for entries that the folder lacks. If it shows one, the desk compares at once.
It cannot forge one, and since seven take turns, six liars can only put the news off. While the quorum is lost, the page says at once that it cannot show what another copy did.

**What lost.** A whole comparison every two seconds would take 14 requests, where this takes one.

**Cost.** A visible page makes three requests every two seconds, where it made two, and the third has a signature to check. That is counted, and was not measured with thousands of desks.
Funds still follow another copy's change only within a minute.

**Test.** `meant.test.ts`, "an open desk shows within seconds what another copy does".
The standby in `outage.test.ts` must not have heard of a bid when the outage begins, so the test now blocks its page's questions until then.
