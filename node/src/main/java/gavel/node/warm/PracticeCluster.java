package gavel.node.warm;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Takeover;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.sign.SigningKey;
import gavel.node.Node;
import gavel.node.Seat;
import gavel.node.keys.Certificates;
import gavel.node.net.Site;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.helpers.NOPLoggerFactory;

/**
 * Four real validators inside this JVM, with keys that are made for the occasion and stores in memory. They listen on
 * the loopback alone, log nothing, and know nothing of the real cluster.
 */
final class PracticeCluster implements AutoCloseable {
    /** The fewest with which keys have witnesses, and some validator is outside every quorum. */
    private static final int VALIDATORS = 4;

    private static final int QUORUM = 3;
    private static final int MOST_TRIES = 5;
    private static final String LOOPBACK = "127.0.0.1";

    private final SecureRandom random = new SecureRandom();
    private final SigningKey exchange = SigningKey.generate(random);
    private final List<Node> nodes = new ArrayList<>();
    private final BiFunction<Seat, Host, Host> wrap;
    private final Cluster cluster;
    private final List<SigningKey> identities =
            Stream.generate(() -> SigningKey.generate(random)).limit(VALIDATORS).toList();
    private final List<TlsIdentity> tls = Stream.generate(() -> Certificates.generate(List.of(LOOPBACK), random))
            .limit(VALIDATORS)
            .toList();
    private final List<Done> keys;
    private Leave nextLeave = new Leave(Takeover.GONE, Address.LISTED, 0);

    private PracticeCluster(BiFunction<Seat, Host, Host> wrap) throws IOException {
        this.wrap = wrap;
        List<ServerSocket> ports = new ArrayList<>();
        try {
            List<Roster.Member> members = new ArrayList<>();
            for (int i = 0; i < VALIDATORS; i++) {
                var endpoint = new Roster.Endpoint(LOOPBACK, hold(ports), hold(ports));
                members.add(new Roster.Member(
                        "practice-" + i,
                        identities.get(i).verifyingKey(),
                        tls.get(i).pin(),
                        List.of(endpoint)));
            }
            Roster roster = new Roster("practice", 1, QUORUM, 1, exchange.verifyingKey(), members);
            keys = Ceremony.runInMemory(roster.id(), QUORUM, identities, random);
            cluster = new Cluster(roster, keys.getFirst().key());
            for (int i = 0; i < VALIDATORS; i++) {
                Seat seat = seat(i, Address.LISTED);
                ports.removeFirst().close();
                ports.removeFirst().close();
                nodes.add(Node.inMemory(seat, Optional.empty(), host -> wrap.apply(seat, host)));
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        } finally {
            for (ServerSocket port : ports) {
                port.close();
            }
        }
    }

    /** Another program may take a port just as it is handed to its validator, and then new ones are tried. */
    static PracticeCluster start(BiFunction<Seat, Host, Host> wrap) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return new PracticeCluster(wrap);
            } catch (IOException e) {
                if (tries == MOST_TRIES) {
                    throw e;
                }
            }
        }
    }

    Cluster cluster() {
        return cluster;
    }

    List<Node> nodes() {
        return nodes;
    }

    SigningKey exchange() {
        return exchange;
    }

    /** Stops the last validator, and has a process with an empty store take it over on other ports. */
    void replaceTheLast() throws IOException {
        nodes.removeLast().close();
        List<ServerSocket> ports = new ArrayList<>();
        Address address = Address.of(new Roster.Endpoint(LOOPBACK, hold(ports), hold(ports)));
        Seat seat = seat(VALIDATORS - 1, address);
        for (ServerSocket port : ports) {
            port.close();
        }
        nodes.add(Node.inMemory(seat, Optional.of(nextLeave), host -> wrap.apply(seat, host)));
        nextLeave = new Leave(Takeover.GONE, address, nextLeave.count() + 1);
    }

    @Override
    public void close() {
        nodes.forEach(Node::close);
    }

    private Seat seat(int index, Address address) {
        Site site = new Site(
                        cluster.roster(),
                        new Peer(index + 1, 0),
                        tls.get(index),
                        cluster.id(),
                        Optional.empty(),
                        new NOPLoggerFactory())
                .at(address);
        return new Seat(cluster, site, identities.get(index), keys.get(index).share(), _ -> false);
    }

    /** Finds a free port, and keeps it from others until its validator starts. */
    private static int hold(List<ServerSocket> ports) throws IOException {
        ports.add(new ServerSocket(0, 1, InetAddress.ofLiteral(LOOPBACK)));
        return ports.getLast().getLocalPort();
    }
}
