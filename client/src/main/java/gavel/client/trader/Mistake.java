package gavel.client.trader;

import java.util.function.UnaryOperator;

/** What stops a request, whatever the consent. */
record Mistake(Kind kind, String message) {
    enum Kind {
        /** Other amounts would pass, here or among the account's bids. */
        OF_AMOUNTS,
        OTHER
    }

    Mistake(String message) {
        this(Kind.OTHER, message);
    }

    static Mistake ofAmounts(String message) {
        return new Mistake(Kind.OF_AMOUNTS, message);
    }

    /** @param where puts the row in front of a problem */
    Mistake in(UnaryOperator<String> where) {
        return new Mistake(kind, where.apply(message));
    }
}
