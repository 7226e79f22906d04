package gavel.rehearsal.workload;

import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import gavel.rehearsal.files.JsonFiles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code day.json}. Times are relative to the close.
 *
 * @param recipe how to make the bids again when there is no {@code bids.csv}
 * @param noisyAccount an account whose waits are also reported apart from everyone else's
 */
public record Day(
        int version,
        int validators,
        int threshold,
        long opensMs,
        long endsMs,
        @Nullable Recipe recipe,
        @Nullable String noisyAccount,
        @Nullable Ties ties,
        @Nullable Collateral collateral,
        @Nullable Disclosure disclosure) {
    public static final int VERSION = 1;
    static final long MAX_SPAN_MS = 86_400_000;

    public Day {
        JsonFiles.requireKnown(version, VERSION);
        if (validators < 1) {
            throw new IllegalArgumentException("validators must be at least 1");
        }
        if (threshold > validators || 2L * threshold <= validators) {
            throw new IllegalArgumentException("threshold must be more than half of validators, and at most all");
        }
        if (opensMs >= 0 || opensMs < -MAX_SPAN_MS) {
            throw new IllegalArgumentException("opens_ms must be negative, and within a day of the close");
        }
        if (endsMs <= 0 || endsMs > MAX_SPAN_MS) {
            throw new IllegalArgumentException("ends_ms must be positive, and within a day of the close");
        }
    }

    public Day(
            int version,
            int validators,
            int threshold,
            long opensMs,
            long endsMs,
            @Nullable Recipe recipe,
            @Nullable String noisyAccount) {
        this(version, validators, threshold, opensMs, endsMs, recipe, noisyAccount, null, null, null);
    }

    public MarketRules market() {
        return new MarketRules(
                Objects.requireNonNullElse(ties, Ties.EARLIEST),
                Objects.requireNonNullElse(collateral, Collateral.DEPOSIT),
                Objects.requireNonNullElse(disclosure, Disclosure.PUBLIC));
    }

    /** Two thirds, rounded up: 14 of 21. */
    public static int usualThreshold(int validators) {
        return Math.ceilDiv(2 * validators, 3);
    }

    /** How many validators may lie, or be without their disk, at one time. */
    public int toleratedLiars() {
        return 2 * threshold - validators - 1;
    }
}
