package gavel.node.host;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** In times of {@link Thrift}, holds the messages that {@linkplain Message#rides ride} until they can share a tick's packet. */
final class Riders {
    private record Rider(List<Peer> to, Message message) {}

    private final CoreThread core;
    private final BiConsumer<List<Peer>, Message> network;
    private final List<Rider> waiting = new ArrayList<>();
    private boolean alarmSet;

    Riders(CoreThread core, BiConsumer<List<Peer>, Message> network) {
        this.core = core;
        this.network = network;
    }

    /** For the core's thread. */
    void send(List<Peer> to, Message message) {
        if (message.ridesNearAClose()
                ? core.thrift().isTicking()
                : message.rides() && core.thrift().isOn()) {
            waiting.add(new Rider(to, message));
            watchForABreak();
            return;
        }
        if (message instanceof LaneMessage.Tick) {
            core.thrift().ticked(System.nanoTime());
            release();
        }
        network.accept(to, message);
    }

    private void watchForABreak() {
        if (!core.thrift().isTicking()) {
            release();
        } else if (!alarmSet) {
            alarmSet = true;
            core.afterAbout(Thrift.BREAK.dividedBy(2), () -> {
                alarmSet = false;
                watchForABreak();
            });
        }
    }

    private void release() {
        waiting.forEach(rider -> network.accept(rider.to(), rider.message()));
        waiting.clear();
    }
}
