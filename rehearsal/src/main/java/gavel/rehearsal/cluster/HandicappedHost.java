package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.rehearsal.lies.ForwardingHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A real host behind a wrong clock, whose ticks may be delayed. */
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
            host.send(to, message);
        } else {
            host.after(delay, () -> host.send(to, message));
        }
    }
}
