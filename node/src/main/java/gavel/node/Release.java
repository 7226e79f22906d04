package gavel.node;

/** What this build says of itself. */
public final class Release {
    public static final String VERSION = "7.0.0";

    /** The version of what validators say to each other. A release speaks no other, so raise it when a message changes. */
    public static final int PROTOCOL = 8;

    private Release() {}
}
