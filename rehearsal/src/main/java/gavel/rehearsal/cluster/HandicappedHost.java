package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.rehearsal.lies.ForwardingHost;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A real host behind a wrong clock and a partition. */
final class HandicappedHost extends ForwardingHost {
    private final Supplier<Handicap> handicap;

    HandicappedHost(Host real, Supplier<Handicap> handicap) {
        super(real);
        this.handicap = handicap;
    }

    @Override
    public long wallNs() {
        return host.wallNs() + handicap.get().skewMs() * 1_000_000;
    }

    @Override
    public void send(List<Peer> to, Message message) {
        Set<Integer> cutOff = handicap.get().cutOffFrom();
        host.send(
                cutOff.isEmpty()
                        ? to
                        : to.stream()
                                .filter(peer -> !cutOff.contains(peer.validator()))
                                .toList(),
                message);
    }
}
