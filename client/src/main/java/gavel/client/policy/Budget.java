package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * All that one client sends to one shard, beyond its first requests, is paid for here. Every client looks elsewhere when an answer is
 * late, so a crowd that did so freely would keep a cluster down that had been slow for a moment.
 *
 * <p>The budget is tight from any sign of a slow cluster until a quick receipt. It then grows by a second each second, however long
 * the waits are. The sign may be a lie, so two things go even when it is spent: a bid that no validator holds, and a copy to a validator
 * that has not itself said that it is too slow. See journal/one-budget.md.
 */
public final class Budget {
    /** What a client sends, and what that costs while the budget is tight. */
    public enum Use {
        /** A bid that a validator holds, sent to another that has not said that it is too slow. */
        COPY(0),
        /** The same to one that has refused an earlier copy. */
        SECOND_COPY(1_000),
        /** A bid that was turned away, or got no notice. */
        RETRY(250),
        PING(250),
        /** It has no turn in a tight budget. */
        STANDBY(0),
        READ(500),
        /** The first of several. Its price doubles twice, and is a quarter for a client that has no live connection. */
        DIAL(4_000);

        private final long priceNs;

        Use(long priceMs) {
            this.priceNs = MILLISECONDS.toNanos(priceMs);
        }
    }

    /** An answer that needs no work, and takes so long, has waited in a queue. */
    static final long SLOW_NS = MILLISECONDS.toNanos(400);

    /** The most that is saved up: one copy, or a ping on each of the other connections. */
    private static final long MOST_NS = SECONDS.toNanos(1);

    /** After so long, a validator that said that it was slow is worth a copy again. */
    private static final long STALE_NS = SECONDS.toNanos(2);

    private static final long BEFORE_A_CLOSE_NS = SECONDS.toNanos(180);
    private static final long AFTER_A_CLOSE_NS = SECONDS.toNanos(120);

    private final Transport transport;
    private final NavigableSet<Long> closesNs = new TreeSet<>();
    private final AtomicLongArray counts = new AtomicLongArray(Use.values().length);
    private long tightUntilNs;
    private long quickNs;

    /** When nothing was left, or when a debt will have been paid. */
    private long emptyNs;

    private int dials;

    Budget(Transport transport) {
        this.transport = transport;
        this.tightUntilNs = transport.monotonicNs();
        this.quickNs = tightUntilNs;
        this.emptyNs = tightUntilNs - MOST_NS;
    }

    /** How many it has let go. For any thread. */
    public long count(Use use) {
        return counts.get(use.ordinal());
    }

    /** Something that works has been slow. That is remembered until the debts are paid. */
    public void onSlowSign() {
        long nowNs = transport.monotonicNs();
        tightUntilNs = nowNs + Patience.MEMORY_NS + Math.max(0, emptyNs - nowNs);
    }

    /** A bid has had its receipt in good time, so any slow sign was one validator's, or a lie. */
    void onQuickReceipt() {
        quickNs = transport.monotonicNs();
        tightUntilNs = quickNs;
        emptyNs = quickNs - MOST_NS;
        dials = 0;
    }

    boolean isTight() {
        return tightUntilNs - transport.monotonicNs() > 0;
    }

    void expect(long closeNs) {
        closesNs.headSet(transport.wallNs() - AFTER_A_CLOSE_NS).clear();
        closesNs.add(closeNs);
    }

    boolean isNearAClose() {
        return isAroundAClose(BEFORE_A_CLOSE_NS, AFTER_A_CLOSE_NS);
    }

    boolean isAroundAClose(long beforeNs, long afterNs) {
        Long closeNs = closesNs.ceiling(transport.wallNs() - afterNs);
        return closeNs != null && closeNs - transport.wallNs() < beforeNs;
    }

    /** Pays if it can, and says whether it could. */
    public boolean take(Use use) {
        boolean can = untilAffordableNs(use) == 0 && !(use == Use.STANDBY && isTight());
        if (can) {
            spend(use);
        }
        return can;
    }

    /** A read's turn is put off by a second at most, since a bid may be waiting for its answer. */
    Timer readAfter(long gapNs, Runnable request) {
        long untilNs = isNearAClose() ? Math.min(untilAffordableNs(Use.READ), gapNs + MOST_NS) : 0;
        return transport.after(Math.max(gapNs, untilNs), () -> {
            spend(Use.READ);
            request.run();
        });
    }

    long untilAffordableNs(Use use) {
        return isTight() ? Math.max(0, use.priceNs - balanceNs()) : 0;
    }

    /** For what goes anyway. It makes no debt, or a liar that drew copies could keep a client from dialling. */
    void spend(Use use) {
        counts.incrementAndGet(use.ordinal());
        if (isTight()) {
            long balanceNs = balanceNs();
            emptyNs = transport.monotonicNs() - Math.min(balanceNs, Math.max(0, balanceNs - use.priceNs));
        }
    }

    boolean isInDebt() {
        return balanceNs() < 0;
    }

    /** A dial is paid for afterwards. */
    void borrowForADial(boolean isConnected) {
        dials = balanceNs() < MOST_NS || transport.monotonicNs() - emptyNs < Patience.MEMORY_NS ? dials : 0;
        long priceNs = (isConnected ? Use.DIAL.priceNs : Use.DIAL.priceNs / 4) << Math.min(dials++, 2);
        emptyNs = transport.monotonicNs() + transport.random().nextLong(priceNs / 2, priceNs * 3 / 2);
    }

    /** So that the dials of a crowd that has held them back do not all come in one instant. */
    void defer() {
        if (!isInDebt()) {
            emptyNs = transport.monotonicNs() + transport.random().nextLong(Use.DIAL.priceNs);
        }
    }

    void countDial() {
        counts.incrementAndGet(Use.DIAL.ordinal());
    }

    /**
     * How long a bid of that age must wait until this validator is worth a copy. One that has said how slow it is would refuse a younger
     * bid. A liar can thus keep copies only from itself.
     */
    long untilWorthACopyNs(Route route, long ageNs) {
        long sinceNs = transport.monotonicNs() - route.toldAtNs();
        // Refusing a bid that old shows an outage. That may end at any moment, and Outage sets the pace in it.
        if (!hasTold(route) || (route.hasRefused() && route.toldNs() > STALE_NS)) {
            return 0;
        }
        long untilNs = Math.min(route.toldNs() * 5 / 4 - ageNs, STALE_NS - sinceNs);
        return Math.max(untilNs, route.hasRefused() ? untilAffordableNs(Use.SECOND_COPY) : 0);
    }

    /** A validator's figure lags while the cluster slows down, so it must be well under the bid's age unless it has been told before. */
    long quickEnoughNs(Route route, long ageNs) {
        return Math.clamp(hasTold(route) ? route.toldNs() * 9 / 8 : 0, ageNs / 2, ageNs);
    }

    private boolean hasTold(Route route) {
        return route.toldNs() > 0
                && route.toldAtNs() - quickNs >= 0
                && transport.monotonicNs() - route.toldAtNs() < Patience.MEMORY_NS;
    }

    private long balanceNs() {
        return Math.min(MOST_NS, transport.monotonicNs() - emptyNs);
    }
}
