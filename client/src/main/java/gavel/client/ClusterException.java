package gavel.client;

/** A question that the cluster did not answer as asked. */
public class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean refusal;
    private final boolean aboutPass;

    public ClusterException(boolean refusal, String message) {
        this(refusal, false, message);
    }

    public ClusterException(boolean refusal, boolean aboutPass, String message) {
        super(message);
        this.refusal = refusal;
        this.aboutPass = aboutPass;
    }

    /** Too many validators have moved what was asked for to their archives. */
    public static final class Archived extends ClusterException {
        private static final long serialVersionUID = 1;

        public Archived() {
            super(true, "the auction's bids are archived; ask an administrator to bring them back");
        }
    }

    /** The question went to a shard by a placement that is not the one for it. */
    public static final class WrongShard extends ClusterException {
        private static final long serialVersionUID = 1;

        public WrongShard(String message) {
            super(true, message);
        }
    }

    /** Whether validators refused the pass itself, and not what it asked for. */
    public boolean isAboutPass() {
        return aboutPass;
    }

    /** True if enough validators refused alike. Otherwise too few answered, and trying again may work. */
    public boolean isRefusal() {
        return refusal;
    }
}
