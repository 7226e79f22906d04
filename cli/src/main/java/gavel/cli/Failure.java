package gavel.cli;

/** Ends a command with a message that names the cause and, where there is one, the cure. */
public sealed class Failure extends RuntimeException {
    /** The cluster lacks the auction, and one before it may have had it. */
    static final class EarlierAuction extends Failure {
        private static final long serialVersionUID = 1;

        EarlierAuction(String message) {
            super(Exit.FAILED, message);
        }
    }

    private static final long serialVersionUID = 1;

    private final Exit exit;

    public Failure(Exit exit, String message) {
        super(message);
        this.exit = exit;
    }

    public Exit exit() {
        return exit;
    }
}
