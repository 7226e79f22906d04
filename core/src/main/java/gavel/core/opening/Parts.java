package gavel.core.opening;

import gavel.core.host.Self;
import gavel.protocol.opening.Heads;
import gavel.wire.Digest;

/** What the roles of one opening have in common. */
record Parts(
        Self self,
        Digest auction,
        Blinds blinds,
        Gate gate,
        PeerHealth peers,
        Turns turns,
        Jobs jobs,
        Inbox inbox,
        HeadFinder finder,
        Chunks chunks) {
    Heads heads() {
        return finder.heads();
    }

    long nowNs() {
        return self.host().monotonicNs();
    }
}
