package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import java.util.Locale;

/** What became of a slot. Those that {@link Standing} also has mean the same there. */
public enum Status {
    BAD_SIGNATURE,
    UNFUNDED,
    WITHDRAWN,
    APPLIED,
    VOID,
    UNOPENABLE,
    OVER_DEPOSIT,
    WON,
    LOST,
    REVOKED,
    SUSPENDED,
    INCOMPLETE,
    LOT_WITHDRAWN;

    /** The status of a slot that is not its lot's winner. Only one that would be {@link #LOST} can win. */
    static Status unlessWon(Standing standing, long depositCents, long amountCents) {
        return switch (standing) {
            case BAD_SIGNATURE -> BAD_SIGNATURE;
            case UNFUNDED -> UNFUNDED;
            case WITHDRAWN -> WITHDRAWN;
            case APPLIED -> APPLIED;
            case VOID -> VOID;
            case REVOKED -> REVOKED;
            case SUSPENDED -> SUSPENDED;
            case INCOMPLETE -> INCOMPLETE;
            case LOT_WITHDRAWN -> LOT_WITHDRAWN;
            case FUNDED -> {
                if (amountCents == Amounts.UNOPENABLE) {
                    yield UNOPENABLE;
                }
                yield amountCents > depositCents ? OVER_DEPOSIT : LOST;
            }
        };
    }

    /** As files and people have it: over_deposit. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
