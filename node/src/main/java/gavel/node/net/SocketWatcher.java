package gavel.node.net;

import gavel.core.host.Peer;
import io.netty.channel.Channel;
import java.util.Optional;

/** Sees each new connection before any byte passes. Rehearsals and tests put their faults beneath TLS with it. */
public interface SocketWatcher {
    SocketWatcher NONE = new SocketWatcher() {
        @Override
        public void opened(Channel channel, Optional<Peer> dialled) {}

        @Override
        public boolean passesDatagram(Channel connection) {
            return true;
        }
    };

    /** {@code dialled} is the peer that this process dialled, or empty if it accepted the connection. */
    void opened(Channel channel, Optional<Peer> dialled);

    /** Is asked on a client's connection's thread, for each datagram beside it either way. None may pass by a fault unseen. */
    default boolean passesDatagram(Channel connection) {
        return false;
    }
}
