package gavel.node.port;

import gavel.protocol.api.Limits;
import io.vertx.core.Future;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds something that clients make the server hold, and that their protocols limit only for each connection. Past the bound the
 * connection that has held the most for the longest is closed, and a stranger's first. An honest client holds little or holds
 * it briefly, so neither one greedy connection nor a crowd of slow ones can keep it out. Safe for any thread.
 */
final class Quota {
    /** An honest client whose long polls overlap is never without one, and is no worse for that. */
    private static final long OLDEST_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LONGEST_WAIT_MS);

    private record Holding(long amount, long sinceNs) {
        Holding plus(long more) {
            return new Holding(amount + more, sinceNs);
        }

        double burden(long nowNs) {
            return (double) amount * Math.min(nowNs - sinceNs, OLDEST_NS);
        }
    }

    private final Map<Caller, Holding> held = new HashMap<>();
    private long most;
    private long total;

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
        add(caller, amount).ifPresent(Caller::drop);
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
        Stream.generate(this::displace)
                .takeWhile(Optional::isPresent)
                .forEach(it -> it.orElseThrow().drop());
    }

    synchronized long total() {
        return total;
    }

    synchronized void forget(Caller caller) {
        Holding holding = held.remove(caller);
        total -= holding == null ? 0 : holding.amount();
    }

    private synchronized Optional<Caller> add(Caller caller, long amount) {
        held.merge(caller, new Holding(amount, System.nanoTime()), (before, _) -> before.plus(amount));
        total += amount;
        return displace();
    }

    /** Returns the connection that must go to make room, if one must. */
    private synchronized Optional<Caller> displace() {
        if (total <= most) {
            return Optional.empty();
        }
        long nowNs = System.nanoTime();
        List<Map.Entry<Caller, Holding>> strangers = held.entrySet().stream()
                .filter(entry -> entry.getKey().isStranger())
                .toList();
        long ofStrangers =
                strangers.stream().mapToLong(entry -> entry.getValue().amount()).sum();
        Caller greediest = Collections.max(
                        Caller.strangersGiveWay(ofStrangers, most) ? strangers : held.entrySet(),
                        Comparator.comparingDouble(entry -> entry.getValue().burden(nowNs)))
                .getKey();
        forget(greediest);
        return Optional.of(greediest);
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
