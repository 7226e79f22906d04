package gavel.node.host;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.node.net.Network;
import java.time.Duration;
import java.util.List;

/**
 * Decides when the core's messages leave. A packet costs far more than a small message, and wakes its receiver. So while ticks
 * flow, a message that {@linkplain Message#mayRide may} waits for the next tick's packet. For the core's thread.
 */
final class Riders {
    /** A little more than a tick. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(25);

    private final CoreThread core;
    private final Network<Message> network;
    private long leavesByNs = System.nanoTime();
    private boolean alarmSet;

    Riders(CoreThread core, Network<Message> network) {
        this.core = core;
        this.network = network;
    }

    void send(List<Peer> to, Message message) {
        if (message instanceof LaneMessage.Tick) {
            // Every receipt waits for several ticks in a row, so a tick waits for nothing.
            network.send(to, message, false);
            network.releaseRiders();
network.flush();
leavesByNs = System.nanoTime() + LONGEST_WAIT.toNanos();
        } else if (message.mayRide() && leavesByNs - System.nanoTime() > 0) {
            network.sendAsRider(to, message);
            if (!alarmSet) {
                watch();
            }
        } else {
            network.send(to, message, message.bulk());
        }
    }

    private void watch() {
        long leftNs = leavesByNs - System.nanoTime();
        alarmSet = leftNs > 0 && network.hasRiders();
        if (alarmSet) {
            core.after(Duration.ofNanos(leftNs), this::watch);
        } else {
            network.releaseRiders();
        }
    }
}
