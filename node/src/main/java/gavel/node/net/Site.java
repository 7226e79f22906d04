package gavel.node.net;

import gavel.core.host.Peer;
import gavel.node.Release;
import gavel.protocol.Address;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Optional;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's place in a roster.
 *
 * @param address this machine's
 * @param purpose the cluster or ceremony that both ends of a connection must be in
 * @param listen the local address to listen on, if not the default
 * @param logs where what happens here is told
 * @param protocol the version that it speaks with its peers
 * @param watcher sees every connection, of peers and of clients
 */
public record Site(
        Roster roster,
        Peer self,
        Address address,
        TlsIdentity tls,
        Digest purpose,
        Optional<String> listen,
        ILoggerFactory logs,
        int protocol,
        SocketWatcher watcher) {
    public Site(
            Roster roster, Peer self, TlsIdentity tls, Digest purpose, Optional<String> listen, ILoggerFactory logs) {
        this(roster, self, Address.LISTED, tls, purpose, listen, logs, Release.PROTOCOL, SocketWatcher.NONE);
    }

    public Site(Roster roster, Peer self, TlsIdentity tls, Digest purpose, Optional<String> listen) {
        this(roster, self, tls, purpose, listen, LoggerFactory.getILoggerFactory());
    }

    public Site watchedBy(SocketWatcher other) {
        return new Site(roster, self, address, tls, purpose, listen, logs, protocol, other);
    }

    public Site speaking(int other) {
        return new Site(roster, self, address, tls, purpose, listen, logs, other, watcher);
    }

    public Site at(Address other) {
        return new Site(roster, self, other, tls, purpose, listen, logs, protocol, watcher);
    }

    public Logger log(Class<?> writer) {
        return logs.getLogger(writer.getName());
    }

    /** Where this machine listens, or where the roster has another process. */
    public Roster.Endpoint endpoint(Peer peer) {
        return (peer.equals(self) ? address : Address.LISTED).in(roster, peer.validator(), peer.shard());
    }

    /** By default every interface, unless the roster itself keeps this process on the loopback. */
    public String listenHost() {
        String host = endpoint(self).host();
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        boolean loopback = host.equals("localhost") || (literal != null && literal.isLoopbackAddress());
        return listen.orElse(loopback ? host : "0.0.0.0");
    }
}
