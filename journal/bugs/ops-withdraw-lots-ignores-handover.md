# `withdraw-lots` did not follow a handover

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the old cluster file it said that the open auction was not listed, and the lot was sold.

**Cause.** A command followed only after a refusal, and this one called an unknown name bad input. So did `recall`, and `postpone` with an id.

**Fix.** `ClusterAction` asks for a successor after bad input too. A file is still read only once, even if it is bad.

**Cost.** Bad input takes one more read before it is reported, or up to 10 s if validators are silent. Mistakes in bids do not.

**Test.** `noCommandEndsAtAClusterThatHasHandedOver` in `FollowingHandoversTest`, which goes through every command.
