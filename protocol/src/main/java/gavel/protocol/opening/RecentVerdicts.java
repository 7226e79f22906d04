package gavel.protocol.opening;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/** Remembers what the latest few checks found. Safe for any thread. */
final class RecentVerdicts {
    private static final int KEPT = 1024;

    private final SequencedMap<Object, Boolean> verdicts = new LinkedHashMap<>();

    /** @param inputs a value that decides the check's outcome */
    boolean verdict(Object inputs, BooleanSupplier check) {
        synchronized (verdicts) {
            Boolean known = verdicts.get(inputs);
            if (known != null) {
                return known;
            }
        }
        boolean found = check.getAsBoolean();
        synchronized (verdicts) {
            verdicts.put(inputs, found);
            if (verdicts.size() > KEPT) {
                verdicts.pollFirstEntry();
            }
        }
        return found;
    }
}
