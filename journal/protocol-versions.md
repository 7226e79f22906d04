# Protocol versions

Until 3.0.0 a hello named one version, and any other was refused. So nearly every upgrade stopped 21 organisations at once.

| option | why not, or why |
| --- | --- |
| a version in the control log, raised by an order | it would let rules change at one agreed point, but no release needed that yet. 5.0.0 has [editions](editions.md) |
| TLS's own negotiation, ALPN | a refusal would not say what the other end speaks. Not built |
| **the hello offers a range, and both take the newest in common** | built. It needs no further round trip, and both ends can name both ranges |

The newest version stays first in the hello and the oldest goes last, so that 3.0.0 can still name this release's version when it refuses it. Its own hello is shorter, so
it is refused by its first four bytes. The doctor now passes over fields of `/health` that it does not know, or it would call a later release's process silent.

There is only one version so far. In `RollingUpgradeTest` the later build is this one with a wider range, so it tests the agreement and the restarts, and no changed message.
The first release that changes one must also test against 4.0.0 itself.

## One version again, in 6.0.0

5.0.0 spoke two versions, and validators upgraded one at a time. A design review counted about 500 lines that served only that:
knowing each peer's rules, a week's wait for the last validators, answers with the edition left out, and fallbacks in the exchange's commands. Each new edition would have added to them.

| option | why not, or why |
| --- | --- |
| speak 6 and 7 | the new edition refuses entries that 5.0.0's programs send, so they must upgrade anyway |
| **speak only 7, and upgrade all validators between auctions** | built. The cluster stands still while neither release has a quorum |
| refuse old clients in ALPN | 5.0.0 would say only that the validator does not speak `gavel/1`. Not built |
| **refuse them by the `edition` in their queries** | built. 5.0.0 prints a validator's words, so its user reads the remedy. Its requests that depend on no rules, such as a balance, are still served |

Processes of two releases never connect, so adopting the rules needs no care for them: each validator votes at once. A listing gets `busy` until that block, since it would keep the old rules for good.
A lying leader could still log a listing in those moments. That auction would be like any that was open at the upgrade.

`Host.newestRules` remains, so that the simulator can still list auctions under older rules and upgrade in the middle of them.

**Tried** on four real processes. 5.0.0 listed an auction and took two bids. All were stopped and started on 6.0.0, which replaced one of the bids, listed a second auction under `v6`, settled the first and passed its audit.
5.0.0's `bid`, `auction list` and `exchange list` were told to upgrade. A process that was put back on 5.0.0 was refused, both logs said why, and both releases' `doctor` named it.
5.0.0 cannot read a trader's folder once 6.0.0 has noted a `v6` auction in it, and its error does not say why.
