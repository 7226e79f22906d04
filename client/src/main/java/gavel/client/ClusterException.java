package gavel.client;

/** A question that the cluster did not answer as asked. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean refusal;

    public ClusterException(boolean refusal, String message) {
        super(message);
        this.refusal = refusal;
    }

    /** True if enough validators refused alike. Otherwise too few answered, and trying again may work. */
    public boolean isRefusal() {
        return refusal;
    }
}
