package gavel.client.trader;

import java.util.function.UnaryOperator;

/** What stops a request, whatever the consent. */
record Mistake(Kind kind, String message) {
    enum Kind {
        /** An amount is above its deposit or the funds, so a lower one would pass. */
        OVER_A_BOUND,
        OTHER
    }

    Mistake(String message) {
        this(Kind.OTHER, message);
    }

    /** @param where puts the row in front of a problem */
    Mistake in(UnaryOperator<String> where) {
        return new Mistake(kind, where.apply(message));
    }
}
