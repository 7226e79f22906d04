package gavel.core.host;

import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * All that the core has of the world. One thread calls the core and runs every callback given here, one at a time and
 * never from inside the call that registered it. A real process and the simulator each provide one.
 */
public interface Host {
    /** Which waiting job a free worker takes first. */
    enum Priority {
        /** A client is waiting for a receipt. */
        URGENT,
        /** Someone is waiting, but not for a receipt. */
        NORMAL,
        /** Work ahead of the close. It gets whatever the rest leave. */
        BACKGROUND
    }

    /** The physical clock, in nanoseconds since 1970. It may be wrong, and may jump either way. */
    long wallNs();

    /** For measuring waits. It never goes back. */
    long monotonicNs();

    /** The processor time that this process has used. It is only for reports. */
    default long cpuNs() {
        return 0;
    }

    /** Runs {@code action} once, no sooner than {@code delay} and after the events that are already waiting. */
    void after(Duration delay, Runnable action);

    /** The same for routine work, which far from a close may wait some milliseconds for another event to wake the thread. */
    default void afterAbout(Duration delay, Runnable action) {
        after(delay, action);
    }

    /**
     * Sends to each peer, which may be this process. It does not wait for the store. A message may be lost, delayed,
     * repeated or reordered, but its sender cannot be forged. Nobody may change a message once it is sent.
     */
    void send(List<Peer> to, Message message);

    /** This machine's. */
    default Address address() {
        return Address.LISTED;
    }

    /** From now on {@link #send} reaches this peer there, even if it is this very process. */
    default void route(Peer peer, Address address) {}

    /** Sends to one machine, which need not be the one that runs the process. It may be another of this very process. */
    default void sendAt(Peer peer, Address address, Message message) {
        send(List.of(peer), message);
    }

    /** The newest rules of this release. The simulator names older ones, to leave auctions open as an earlier release would. */
    default Edition newestRules() {
        return Edition.NEWEST;
    }

    /** Whether this validator's administrator agrees to a handover to the cluster with this id, or to the placement with it. */
    default boolean acceptsSuccessor(Digest cluster) {
        return false;
    }

    /** Gives the addresses of every shard that the log has had so far. */
    default void place(Roster addresses) {}

    Store store();

    /** Runs {@code job} on a worker, then {@code then} here. A job may read the store, and nothing else that changes, but for the book under its lock. */
    <T> void work(Priority priority, Supplier<T> job, Consumer<T> then);

    /**
     * Says that nothing is lost if peers' messages and clients' requests wait until so many have come, for at most that
     * long. Timers, jobs and the store do not wait. It replaces the last such hint, and a host may ignore it.
     */
    default void doze(int arrivals, Duration longest) {}

    /** How many jobs can run at once. */
    int workers();

    /** How many background jobs can run at once now without slowing receipts. It may be none. Ask again often. */
    default int spareWorkers() {
        return workers();
    }

    /** How many heads it could help to open in a second, as one of a bare quorum, on the cores that it has lately been able to get. */
    default int headsPerSecond() {
        return 140_000;
    }

    /** The most memory that the process may have. It takes no more entries than it could open in that. */
    default long heapBytes() {
        return Long.MAX_VALUE;
    }

    /** How much of that has outlived the collections of young objects. It may include garbage. */
    default long oldHeapBytes() {
        return 0;
    }

    /** Secure randomness. Jobs may use it too. */
    RandomGenerator random();

    /** Only the simulator gives any but the standard value. */
    default int threshold(Threshold threshold) {
        return threshold.standard();
    }

    /** Says that the core has taken this path. Nothing may depend on it. */
    default void mark(Mark mark) {
        meter().mark(mark);
    }

    default Meter meter() {
        return Meter.NONE;
    }
}
