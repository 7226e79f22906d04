package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Work that peers cause, with a limit for each so that none can fill the workers' queue. What is over it is dropped. */
final class PeerJobs {

    /** What a validator's waiting jobs may hold before its next is dropped. So only one large message waits at a time. */
    private static final int MOST_BYTES = 4 << 20;

    /** What a job holds of a message. Measuring that costs an encoding, so it is done only if another job comes meanwhile. */
    static final class Load {
        private final Peer peer;
        private final IntSupplier measure;
        private int bytes = -1;

        private Load(Peer peer, IntSupplier measure) {
            this.peer = peer;
            this.measure = measure;
        }

        Peer peer() {
            return peer;
        }

        private int bytes() {
            if (bytes < 0) {
                bytes = measure.getAsInt();
            }
            return bytes;
        }
    }

    private final Host host;
    private final Host.Priority priority;
    private final int limit;
    private final Map<Integer, List<Load>> byValidator = new HashMap<>();
    private final Map<Peer, Long> caughtNs = new HashMap<>();

    PeerJobs(Host host, Host.Priority priority, int limit) {
        this.host = host;
        this.priority = priority;
        this.limit = limit;
    }

    /** Counts one piece of work against the peer, unless it or its validator is at its limit. */
    Optional<Load> admit(Peer peer, IntSupplier bytes) {
        List<Load> loads = byValidator.computeIfAbsent(peer.validator(), _ -> new ArrayList<>());
        if (isIgnored(peer)
                || loads.stream().filter(load -> load.peer.equals(peer)).count() >= limit
                || loads.stream().mapToLong(Load::bytes).sum() >= MOST_BYTES) {
            return Optional.empty();
        }
        loads.add(new Load(peer, bytes));
        return Optional.of(loads.getLast());
    }

    /** For a peer that sent something which no honest one would. It gets no work for a while. */
    void caught(Peer peer) {
        caughtNs.put(peer, host.monotonicNs());
    }

    boolean isIgnored(Peer peer) {
        Long sinceNs = caughtNs.get(peer);
        return sinceNs != null && host.monotonicNs() - sinceNs < Timer.FALSE_WORK.ns();
    }

    void release(Load load) {
        Objects.requireNonNull(byValidator.get(load.peer.validator())).remove(load);
    }

    /** Runs the job for work that was admitted, and releases it. */
    <T> void finish(Load load, Supplier<T> job, Consumer<T> then) {
        host.work(priority, job, result -> {
            release(load);
            then.accept(result);
        });
    }

    <T> boolean run(Peer peer, IntSupplier bytes, Supplier<T> job, Consumer<T> then) {
        Optional<Load> admitted = admit(peer, bytes);
        admitted.ifPresent(load -> finish(load, job, then));
        return admitted.isPresent();
    }
}
