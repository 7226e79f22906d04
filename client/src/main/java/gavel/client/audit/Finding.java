package gavel.client.audit;

import gavel.wire.Digest;
import java.util.Locale;
import java.util.Optional;

/**
 * One thing that an audit found wrong.
 *
 * @param slot the bid that it is about, where that can be told
 */
public record Finding(Kind kind, Optional<Digest> slot, String detail) {
    public enum Kind {
        /** A file is missing, cannot be read, or is not what was signed. */
        FILE,
        LOG,
        /** The log contradicts an earlier audit. */
        CHAIN,
        CERTIFICATE,
        CUT,
        CHANGED,
        DROPPED,
        ADDED,
        SHARES,
        WINNER,
        MONEY,
        /** The exchange ordered a refund that does not follow from the rows. */
        REFUND;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Finding of(Kind kind, String detail) {
        return new Finding(kind, Optional.empty(), detail);
    }

    static Finding about(Kind kind, Digest slot, String detail) {
        return new Finding(kind, Optional.of(slot), detail);
    }

    @Override
    public String toString() {
        return kind + ": " + slot.map(named -> "slot " + named + " ").orElse("") + detail;
    }
}
