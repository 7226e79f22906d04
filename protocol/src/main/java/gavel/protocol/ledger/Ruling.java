package gavel.protocol.ledger;

/** An order's outcome and the change that goes with it, kept apart because validators vote on the outcome first. */
record Ruling(Outcome outcome, Runnable effect) {
    static final Ruling REPEATED = unchanged(new Outcome.Repeated());

    static Ruling unchanged(Outcome outcome) {
        return new Ruling(outcome, () -> {});
    }

    static Ruling applied(Runnable effect) {
        return new Ruling(new Outcome.Applied(), effect);
    }

    Ruling and(Runnable more) {
        return new Ruling(outcome, () -> {
            effect.run();
            more.run();
        });
    }
}
