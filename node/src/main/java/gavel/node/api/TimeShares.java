package gavel.node.api;

import gavel.node.watch.Overload;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Keeps each account to a quarter of one thread's time, after a first 2 s of work. For that thread alone. */
final class TimeShares {
    private static final int SHARES = 4;
    private static final long GRACE_NS = Duration.ofSeconds(2).toNanos() * SHARES;

    private final LongSupplier clockNs;

    /** When each account's work so far will have been paid for. */
    private final Map<String, Long> paidNs = new HashMap<>();

    TimeShares(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    void run(String account, Runnable work) {
        long startNs = clockNs.getAsLong();
        long owedNs = Math.max(0, paidNs.getOrDefault(account, startNs) - startNs);
        if (owedNs > GRACE_NS) {
            throw Problem.busy(Overload.TIME_SHARE, "the account has asked too much; wait a moment");
        }
        work.run();
        paidNs.put(account, startNs + owedNs + SHARES * (clockNs.getAsLong() - startNs));
    }
}
