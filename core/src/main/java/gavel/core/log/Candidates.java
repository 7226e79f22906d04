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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The valid bodies proposed for the next block. Each is on disk before this process votes for it, so the body behind
 * any lock survives a power cut.
 */
final class Candidates {
    private static final Table<Body> STORED = new Table<>("log-candidate", Body.class);

    /** A height has one body for each view that failed at it, so rarely more than one or two. */
    private static final int MOST_HANDED_ON = 16;

    private final Self self;
    private final PeerJobs checking;
    private final Map<Digest, Body> bodies = new LinkedHashMap<>();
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
        return checking.run(from, () -> valid(cluster, header.commands(), body), valid -> {
            if (valid && header.height() == height) {
                add(header.commands(), body);
            }
            then.run();
        });
    }

    /** The oldest bodies that fit in the room of one, for a peer that may have voted for them on a lost disk. */
    List<Body> handOn() {
        List<Body> fitting = new ArrayList<>();
        long room = Body.MAX_BYTES;
        for (Body body : bodies.values()) {
            int bytes = Wire.encode(body).length;
            if (bytes <= room && fitting.size() < MOST_HANDED_ON) {
                room -= bytes;
                fitting.add(body);
            }
        }
        return fitting;
    }

    /** Keeps those of a peer's bodies whose commands verify. Holding a body commits this process to nothing. */
    void inherit(List<Body> offered) {
        for (Body body : offered.subList(0, Math.min(offered.size(), MOST_HANDED_ON))) {
            Digest digest = body.digest();
            if (!bodies.containsKey(digest) && valid(self.cluster(), digest, body)) {
                add(digest, body);
            }
        }
    }

    void moveTo(long nextHeight) {
        if (!bodies.isEmpty()) {
            STORED.delete(self.store(), height);
            bodies.clear();
        }
        height = nextHeight;
    }

    private static boolean valid(Cluster cluster, Digest digest, Body body) {
        byte[] encoded = Wire.encode(body);
        return encoded.length <= Body.MAX_BYTES
                && Body.digest(encoded).equals(digest)
                && body.commands().stream().allMatch(command -> command.verify(cluster));
    }
}
