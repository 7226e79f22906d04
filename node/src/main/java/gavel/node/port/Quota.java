package gavel.node.port;

import gavel.protocol.api.Limits;
import io.vertx.core.Future;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds something that clients make the server hold, and that their protocols limit only for each connection. Past the bound it
 * closes a connection of the {@linkplain Caller#party party} that has held the most for the longest, and a stranger's first. An honest
 * client holds little or holds it briefly, so neither one greedy party nor a crowd of slow ones can keep it out. Safe for any thread.
 */
final class Quota {
    /** An honest client whose long polls overlap is never without one, and is no worse for that. */
    private static final long OLDEST_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LONGEST_WAIT_MS);

    /** Between parties, all counts as at least so old, or a huge new claim would close everybody else. */
    private static final long YOUNGEST_NS = TimeUnit.SECONDS.toNanos(1);

    /** So little is never held back, and a request's bids need no more. */
    private static final long SMALL = 512 << 10;

    private record Holding(long amount, long sinceNs) {
        Holding plus(long more) {
            return new Holding(amount + more, sinceNs);
        }

        double burden(long nowNs, long youngestNs) {
            return (double) amount * Math.clamp(nowNs - sinceNs, youngestNs, OLDEST_NS);
        }
    }

    private final Map<Caller, Holding> held = new HashMap<>();
    private long most;
    private long total;

    /** What was held by the connections that have been displaced, and have yet to close. */
    private long leaving;

    Quota(long most) {
        this.most = most;
    }

    /** Counts {@code amount} against a connection until {@code release} completes, either way. */
    void hold(Caller caller, long amount, Future<?> release) {
        if (!release.isComplete()) {
            take(caller, amount);
            release.onComplete(_ -> give(caller, amount));
        }
    }

    void take(Caller caller, long amount) {
        if (caller.isOpen() && add(caller, amount)) {
            makeRoom();
        }
    }

    /** The same for memory that is yet to be used. If it returns false, nothing is counted and none may be. */
    boolean reserve(Caller caller, long amount) {
        if (amount > SMALL && isWaitingForCloses()) {
            return false;
        }
        take(caller, amount);
        return caller.isOpen();
    }

    /** Takes {@code more}, or gives back if it is negative. */
    void change(Caller caller, long more) {
        if (more > 0) {
            take(caller, more);
        } else if (more < 0) {
            give(caller, -more);
        }
    }

    /** Changes the bound, and closes connections until it holds. */
    void resize(long newMost) {
        synchronized (this) {
            most = newMost;
        }
        makeRoom();
    }

    synchronized long total() {
        return total;
    }

    synchronized void forget(Caller caller) {
        Holding holding = held.remove(caller);
        total -= holding == null ? 0 : holding.amount();
    }

    /** Returns whether that has passed the bound. */
    private synchronized boolean add(Caller caller, long amount) {
        held.merge(caller, new Holding(amount, System.nanoTime()), (before, _) -> before.plus(amount));
        total += amount;
        return total > most;
    }

    private synchronized boolean isWaitingForCloses() {
        return leaving > most / 2;
    }

    private synchronized void leave(long amount) {
        leaving += amount;
    }

    private void makeRoom() {
        Stream.generate(this::displace)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .forEach(gone -> {
                    gone.getKey().drop();
                    var _ = gone.getKey().channel().closeFuture().addListener(_ -> leave(-gone.getValue()));
                });
    }

    /** Returns the connection that must go to make room, and what it held, if one must. */
    private synchronized Optional<Map.Entry<Caller, Long>> displace() {
        if (total <= most) {
            return Optional.empty();
        }
        long nowNs = System.nanoTime();
        List<Map.Entry<Caller, Holding>> strangers = held.entrySet().stream()
                .filter(entry -> entry.getKey().isStranger())
                .toList();
        long ofStrangers =
                strangers.stream().mapToLong(entry -> entry.getValue().amount()).sum();
        Map.Entry<Caller, Holding> greediest = (Caller.strangersGiveWay(ofStrangers, most)
                        ? strangers
                        : held.entrySet())
                .stream().collect(Collectors.groupingBy(entry -> entry.getKey().party())).values().stream()
                        .max(Comparator.comparingDouble(party -> party.stream()
                                .mapToDouble(entry -> entry.getValue().burden(nowNs, YOUNGEST_NS))
                                .sum()))
                        .orElseThrow()
                        .stream()
                        .max(Comparator.comparingDouble(
                                entry -> entry.getValue().burden(nowNs, 0)))
                        .orElseThrow();
        Map.Entry<Caller, Long> gone =
                Map.entry(greediest.getKey(), greediest.getValue().amount());
        forget(gone.getKey());
        leave(gone.getValue());
        return Optional.of(gone);
    }

    synchronized void give(Caller caller, long amount) {
        Holding before = held.remove(caller);
        if (before != null) {
            total -= Math.min(before.amount(), amount);
            if (before.amount() > amount) {
                held.put(caller, before.plus(-amount));
            }
        }
    }
}
