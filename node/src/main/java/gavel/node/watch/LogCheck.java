package gavel.node.watch;

import gavel.core.Validator;
import gavel.core.log.Freshness;
import java.time.Duration;

/** Whether this process can confirm that its log is up to date, as every trader's read needs it to. For the core's thread. */
final class LogCheck {
    private static final long PERIOD_NS = Duration.ofSeconds(2).toNanos();
    private static final long VALID_NS = Duration.ofSeconds(10).toNanos();

    private final Validator validator;
    private long confirmedNs;

    LogCheck(Validator validator) {
        this.validator = validator;
        this.confirmedNs = nowNs() - VALID_NS;
    }

    /** A question that fails takes seconds, so it asks anew at each tick until one succeeds. */
    void tick() {
        if (validator.self().active() && nowNs() - confirmedNs >= PERIOD_NS) {
            validator.log().whenCurrent(freshness -> {
                if (freshness == Freshness.CURRENT) {
                    confirmedNs = nowNs();
                }
            });
        }
    }

    boolean isConfirmed() {
        return nowNs() - confirmedNs < VALID_NS;
    }

    private long nowNs() {
        return validator.self().host().monotonicNs();
    }
}
