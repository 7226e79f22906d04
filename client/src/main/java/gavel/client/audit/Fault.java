package gavel.client.audit;

import java.util.function.Supplier;

/** Ends a part of an audit that cannot go on. */
final class Fault extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Finding.Kind kind;

    Fault(Finding.Kind kind, String detail) {
        super(detail, null, false, false);
        this.kind = kind;
    }

    static void unless(boolean condition, Finding.Kind kind, String detail) {
        if (!condition) {
            throw new Fault(kind, detail);
        }
    }

    /** Runs a verifier or decoder, which refuses by IllegalArgumentException. */
    static <T> T ifRefused(Finding.Kind kind, String what, Supplier<T> work) {
        try {
            return work.get();
        } catch (IllegalArgumentException e) {
            throw new Fault(kind, what + ": " + e.getMessage());
        }
    }

    Finding finding() {
        return Finding.of(kind, String.valueOf(getMessage()));
    }
}
