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
