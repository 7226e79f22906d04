package gavel.core.log;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.Table;
import gavel.protocol.Cluster;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The valid bodies proposed for the next block. Each is on disk before this process votes for it, so the body behind
 * any lock survives a power cut.
 */
final class Candidates {
    private static final Table<Body> STORED = new Table<>("log-candidate", Body.class);

    private final Self self;
    private final PeerJobs checking;
    private final Map<Digest, Body> bodies = new HashMap<>();
    private long height;

    Candidates(Self self, long height) {
        this.self = self;
        this.checking = new PeerJobs(self.host(), Host.Priority.URGENT, 2);
        this.height = height;
        STORED.scan(self.store(), body -> bodies.put(body.digest(), body), height);
    }

    Optional<Body> get(Digest digest) {
        return Optional.ofNullable(bodies.get(digest));
    }

    void add(Digest digest, Body verified) {
        if (bodies.putIfAbsent(digest, verified) == null) {
            STORED.put(self.store(), verified, height, digest);
        }
    }

    /** Adds the body if it is this header's and its commands verify. It returns false if the sender must wait. */
    boolean check(Peer from, BlockHeader header, Body body, Runnable then) {
        Cluster cluster = self.cluster();
        return checking.run(from, () -> valid(cluster, header, body), valid -> {
            if (valid && header.height() == height) {
                add(header.commands(), body);
            }
            then.run();
        });
    }

    void moveTo(long nextHeight) {
        if (!bodies.isEmpty()) {
            STORED.delete(self.store(), height);
            bodies.clear();
        }
        height = nextHeight;
    }

    private static boolean valid(Cluster cluster, BlockHeader header, Body body) {
        byte[] encoded = Wire.encode(body);
        return encoded.length <= Body.MAX_BYTES
                && Body.digest(encoded).equals(header.commands())
                && body.commands().stream().allMatch(command -> command.verify(cluster));
    }
}
