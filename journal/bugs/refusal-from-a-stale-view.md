# Validators refused good bids for what they had not yet heard

Found by three independent model testers: of the log, of long days with faults, and of the trader's library.

**How it showed.** Validators that were cut off before an enrolment or a listing said `unknown_account` or `unknown_auction`, and
clients gave the bid up while a quorum was in reach. With no fault at all, a bid that used the funds of a withdrawal was refused as
`insufficient_funds` by validators that had not counted the withdrawal yet. A slower validator then took its copy, and it won.

**Cause.** Each such refusal rests on something being absent, and a process cannot tell that from being behind. Also, the Java client
waited for copies that were still out only if the reason was `closed`.

**Fix.** `Refusals` is the one way out for these answers. It notes the grounds, waits until the log has what a quorum has, and for funds
until each auction's book has reached a quorum's tips (`BookBarrier`). If the grounds are unchanged the refusal goes out. Otherwise the
answer is `busy` or `no_quorum`, or `Pending` if some lane has a copy. Both clients give such a refusal only when no copy may be out.

Two simpler ways do not hold:

- Putting `no_quorum` ahead of the objection misses a process that hears its peers and is behind.
- Judging again after the wait is wrong when an account works on several threads. The process may by then have counted a later bid, and
  not the withdrawal that made room for it. So nothing of the account may have changed during the wait.

**Cost.** A true refusal takes one or two more round trips at each validator, and as long as that validator is behind with its checks.
Bids that are taken wait for nothing, or 100 ms at most if they share a request with a refused one. A validator asks its peers at most five
times a second for this. The first version had neither bound.

**Tests.** `RefusalsTest` runs four real validators in simulated time, and holds back one's messages. `BiddingTest` and
`web/test/client.test.ts` have the copies.
