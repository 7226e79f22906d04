package gavel.protocol.ledger;

/** Abandons the judging of an order. It never leaves this package. */
final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Refusal refusal;
    private final String culprit;

    RefusedException(Refusal refusal, String culprit) {
        super(null, null, false, false);
        this.refusal = refusal;
        this.culprit = culprit;
    }

    static void unless(boolean condition, Refusal refusal, String culprit) {
        if (!condition) {
            throw new RefusedException(refusal, culprit);
        }
    }

    Outcome outcome() {
        return new Outcome.Refused(refusal, culprit);
    }
}
