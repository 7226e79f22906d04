package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.Message;
import gavel.rehearsal.lies.ForwardingHost;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A real host behind a wrong clock and a partition, whose ticks may be held apart. */
final class HandicappedHost extends ForwardingHost {
    private final Supplier<Handicap> handicap;
    private final ForcedSpacing spacing;

    HandicappedHost(Host real, Supplier<Handicap> handicap, ForcedSpacing spacing) {
        super(real);
        this.handicap = handicap;
        this.spacing = spacing;
    }

    @Override
    public int threshold(Threshold threshold) {
        int usual = host.threshold(threshold);
        return threshold == Threshold.TICK_SPACING_MS ? spacing.msAt(host.wallNs(), usual) : usual;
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
