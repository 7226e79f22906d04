package gavel.sim.check;

import org.jspecify.annotations.Nullable;

/** A broken invariant. It is an error, so that it passes through the core's own exception handling. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    public Violation(Invariant invariant, String detail, @Nullable Throwable cause) {
        super(detail, cause);
        this.invariant = invariant;
    }

    public Invariant invariant() {
        return invariant;
    }
}
