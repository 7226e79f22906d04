package gavel.node;

/** What this build says of itself. */
public final class Release {
    public static final String VERSION = "6.0.0";

    private Release() {}
}
