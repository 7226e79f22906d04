package gavel.node.api;

import gavel.core.intake.EqualParts;
import gavel.node.port.Caller;
import java.util.Optional;

/**
 * Room for requests that wait for something. When it is full, it takes more only from accounts that have less than an equal
 * part, so neither strangers nor one account can keep a trader out. Safe for any thread.
 */
final class Places {
    /** It never has more than so many times its size. */
    static final int MOST_OVERFILL = 2;

    private final long size;
    private final EqualParts<Object> parts = new EqualParts<>(party -> party);
    private long taken;

    Places(long size) {
        this.size = size;
    }

    /** Returns what gives the place back, which must run once. */
    Optional<Runnable> take(Caller caller) {
        return take(caller.party(), caller.isUnknown());
    }

    synchronized Optional<Runnable> take(Object party, boolean isStranger) {
        if (taken >= size && (isStranger || taken >= MOST_OVERFILL * size || !parts.hasRoom(party, 1, size))) {
            return Optional.empty();
        }
        taken++;
        parts.add(party, 1);
        return Optional.of(() -> give(party));
    }

    private synchronized void give(Object party) {
        taken--;
        parts.remove(party, 1);
    }
}
