package gavel.protocol.api;

import java.time.Duration;

/** The most that one request may ask for. */
public final class Limits {
    public static final int ENTRIES = 512;

    /** Slots in a question about receipts or fates. */
    public static final int SLOTS = 256;

    /** Lots in a question about results. */
    public static final int LOTS = 256;

    /** Slots that an account may say it knows in one question about its own entries. */
    public static final int KNOWN_PREFIXES = 262_144;

    /** An account's own entries in one reply. */
    public static final int OWN_ENTRIES = 4_096;

    /** The same in an extract, over all its auctions. */
    public static final int EXTRACT_ENTRIES = 32_768;

    /** The most that a validator lists of a revoked or suspended key's entries, so that a thief cannot slow the next key. */
    public static final int VOID_ENTRIES = 1_024;

    /** In an address's query. */
    public static final int PARAMETERS = 32;

    /** Characters of a name, a key or an id in a path. */
    public static final int PATH_PART = 256;

    public static final int ORDER_BYTES = 16 << 20;
    public static final int AUCTIONS_PER_PAGE = 100;
    public static final int ACCOUNTS_PER_PAGE = 2_000;

    /** Pages of the revealed set in one reply. */
    public static final int PAGES = 128;

    public static final int LONGEST_WAIT_MS = 10_000;

    /** The longest time between two pushes to a watcher, unless the validator is short of time. */
    public static final Duration PUSH = Duration.ofSeconds(12);

    private Limits() {}
}
