package gavel.core.admission;

import gavel.core.host.Timer;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps an account within its limit while validators admit its entries side by side. Each takes only an equal part of what
 * it sees left, and takes no more until it has counted what the others admitted meanwhile.
 */
final class UncountedEntries {

    private final int validators;
    private Map<Integer, Integer> earlier = new HashMap<>();
    private Map<Integer, Integer> recent = new HashMap<>();
    private long recentSinceNs;

    UncountedEntries(int validators) {
        this.validators = validators;
    }

    /** @param countedNs every firm batch with an earlier stamp is in the book */
    void advance(long countedNs, long nowNs) {
        // The clock may have been set back.
        recentSinceNs = Math.min(recentSinceNs, nowNs);
        if (Math.min(countedNs, nowNs) - recentSinceNs > Timer.UNTIL_FIRM.ns()) {
            earlier = recent;
            recent = new HashMap<>();
            recentSinceNs = nowNs;
        }
    }

    /** @param left what the book says that the account may still send */
    boolean allowsMore(int tenant, int left) {
        return (earlier.getOrDefault(tenant, 0) + recent.getOrDefault(tenant, 0) + 1) * (validators - 1) < left
                || !(earlier.containsKey(tenant) || recent.containsKey(tenant));
    }

    void add(int tenant) {
        recent.merge(tenant, 1, Integer::sum);
    }
}
