package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.rehearsal.lies.ForwardingHost;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A real host behind a wrong clock and a partition, whose ticks may be delayed. */
final class HandicappedHost extends ForwardingHost {
    private final Supplier<Handicap> handicap;
    private final TickDelay tickDelay;

    HandicappedHost(Host real, Supplier<Handicap> handicap, TickDelay tickDelay) {
        super(real);
        this.handicap = handicap;
        this.tickDelay = tickDelay;
    }

    @Override
    public long wallNs() {
        return host.wallNs() + handicap.get().skewMs() * 1_000_000;
    }

    @Override
    public void send(List<Peer> to, Message message) {
        Duration delay = message instanceof LaneMessage.Tick ? tickDelay.at(host.wallNs()) : Duration.ZERO;
        if (delay.isZero()) {
            sendNow(to, message);
        } else {
            host.after(delay, () -> sendNow(to, message));
        }
    }

    private void sendNow(List<Peer> to, Message message) {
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
