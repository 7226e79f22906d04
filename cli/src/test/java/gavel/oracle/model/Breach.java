package gavel.oracle.model;

/** A promise to the trader that a history breaks. */
public record Breach(Rule rule, int step, String detail) {
    public enum Rule {
        /** What competes is what the instructions give, in their order: every confirmed one, no refused one, and any of the rest. */
        PAYS_WHAT_IT_MEANT,
        /** An unconfirmed instruction counts once its folder has resent it, or lists the lot with no warning. */
        NO_INSTRUCTION_VANISHES,
        /** A command that says that nothing was sent has sent nothing. */
        NOTHING_SENT_IS_TRUE,
        /** An answer without a doubt shows bids as they are. */
        HEARS_THE_TRUTH,
        /** With a quorum, a clear instruction is confirmed. */
        CLEAR_INSTRUCTION_SUCCEEDS,
        /** Validators and the exchange see the same whatever the amounts. */
        AMOUNTS_DO_NOT_SHOW
    }

    @Override
    public String toString() {
        return "%s is broken at step %d: %s".formatted(rule, step, detail);
    }
}
