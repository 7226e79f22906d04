package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Command;
import gavel.protocol.log.Body;
import gavel.protocol.log.Lock;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The valid bodies proposed for the next block. Each is on disk before this process votes for it or locks on it, so
 * the body behind any lock survives a power cut.
 */
final class Candidates {
    private static final Table<Body> STORED = new Table<>("log-candidate", Body.class);

    /** A body with its encoding and digest. One may have 24 MB, so these are made by a worker. */
    static final class Encoded {
        private final Body body;
        private final byte[] bytes;
        private final Digest digest;

        Encoded(List<Verified<?>> commands) {
            this(new Body(commands.stream().<Command>map(Verified::command).toList()));
        }

        private Encoded(Body body) {
            this.body = body;
            this.bytes = Wire.encode(body);
            this.digest = Body.digest(bytes);
        }

        /** The body of a true lock, whose voters have checked it. */
        static Optional<Encoded> under(Lock lock, Body body) {
            return Optional.of(new Encoded(body))
                    .filter(it -> it.digest.equals(lock.header().commands()));
        }

        static Optional<Encoded> checked(Cluster cluster, Body body) {
            return Optional.of(new Encoded(body)).filter(it -> it.verify(cluster));
        }

        Body body() {
            return body;
        }

        Digest digest() {
            return digest;
        }

        private boolean verify(Cluster cluster) {
            return bytes.length <= Body.MAX_BYTES
                    && body.commands().stream().allMatch(command -> command.verify(cluster));
        }
    }

    private final Self self;
    private final PeerJobs checking;
    private final Map<Digest, Body> bodies = new HashMap<>();

    /** Release 6.0.0 stored its own proposals unchecked. Such a body is kept, since a quorum may be locked on it. */
    private final Set<Digest> forged = new HashSet<>();

    Candidates(Self self) {
        this.self = self;
        this.checking = new PeerJobs(self.host(), Host.Priority.URGENT, 2);
        STORED.scan(self.store(), body -> bodies.put(body.digest(), body));
        bodies.forEach((digest, body) ->
                body.order().filter(order -> !order.verify(self.cluster())).ifPresent(_ -> forged.add(digest)));
    }

    boolean isForged(Digest digest) {
        return forged.contains(digest);
    }

    Optional<Body> get(Digest digest) {
        return Optional.ofNullable(bodies.get(digest));
    }

    /** In an order that a restart keeps. */
    Stream<Body> all() {
        return new TreeMap<>(bodies).values().stream();
    }

    boolean anyMatch(Predicate<Body> condition) {
        return bodies.values().stream().anyMatch(condition);
    }

    void add(Encoded verified) {
        if (bodies.putIfAbsent(verified.digest, verified.body) == null) {
            self.store().put(STORED.key(verified.digest), verified.bytes);
        }
    }

    /** Adds the body if it is one of those wanted and its commands verify. It returns false if the sender must wait. */
    boolean check(Peer from, Set<Digest> wanted, Body body, Runnable then) {
        Cluster cluster = self.cluster();
        return checking.run(
                from,
                () -> Wire.encode(body).length,
                () -> Optional.of(new Encoded(body)).filter(it -> wanted.contains(it.digest) && it.verify(cluster)),
                valid -> {
                    valid.ifPresent(this::add);
                    then.run();
                });
    }

    void clear() {
        if (!bodies.isEmpty()) {
            STORED.delete(self.store());
            bodies.clear();
        }
    }
}
