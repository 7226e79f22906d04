package gavel.client;

import java.util.Optional;

/**
 * Validators that hear no quorum may lack the latest orders, so a read that has only their word fails. A caller that can use
 * that word gives the read a doubt, which is then raised in place of the failure, and must be passed on with the answer. Thread-safe.
 */
public final class Doubt {
    private static final String REASON = "the validators that answered hear no quorum, and may have missed an order";

    private volatile boolean raised;

    /** Until it is, every read that was given this has reflected all orders that were confirmed before it. */
    public boolean isRaised() {
        return raised;
    }

    /** The failure that it stands for, once it is raised. */
    public Optional<ClusterException> failure() {
        return raised ? Optional.of(new ClusterException(false, REASON)) : Optional.empty();
    }

    /** Throws that failure. */
    public void throwIfRaised() {
        if (raised) {
            throw failure().orElseThrow();
        }
    }

    public void raise() {
        raised = true;
    }
}
