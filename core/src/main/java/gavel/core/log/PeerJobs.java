package gavel.core.log;

import gavel.core.Host;
import gavel.core.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Work that peers cause, with a limit for each so that none can fill the workers' queue. What is over it is dropped. */
final class PeerJobs {
    /** Long enough that false work takes a thousandth of a worker, and short enough for a peer that has been repaired. */
    private static final long IGNORED_NS = Duration.ofSeconds(5).toNanos();

    private final Host host;
    private final Host.Priority priority;
    private final int limit;
    private final Map<Peer, Integer> running = new HashMap<>();
    private final Map<Peer, Long> caughtNs = new HashMap<>();

    PeerJobs(Host host, Host.Priority priority, int limit) {
        this.host = host;
        this.priority = priority;
        this.limit = limit;
    }

    /** Counts one piece of work against the peer, unless it is at its limit. */
    boolean admit(Peer peer) {
        if (running.getOrDefault(peer, 0) >= limit || isIgnored(peer)) {
            return false;
        }
        running.merge(peer, 1, Integer::sum);
        return true;
    }

    /** For a peer that sent something which no honest one would. It gets no work for a while. */
    void caught(Peer peer) {
        caughtNs.put(peer, host.monotonicNs());
    }

    boolean isIgnored(Peer peer) {
        Long sinceNs = caughtNs.get(peer);
        return sinceNs != null && host.monotonicNs() - sinceNs < IGNORED_NS;
    }

    void release(Peer peer) {
        running.merge(peer, -1, Integer::sum);
    }

    /** Runs the job for work that was admitted, and releases it. */
    <T> void finish(Peer peer, Supplier<T> job, Consumer<T> then) {
        host.work(priority, job, result -> {
            release(peer);
            then.accept(result);
        });
    }

    <T> boolean run(Peer peer, Supplier<T> job, Consumer<T> then) {
        boolean admitted = admit(peer);
        if (admitted) {
            finish(peer, job, then);
        }
        return admitted;
    }
}
