package gavel.core.host;

/**
 * A size or a time at which the core changes how it works. Each decides only what is quickest, so any value from 1 up must keep
 * every promise. The simulator relies on that: it lowers them, so that a day of a hundred bids is a rush.
 */
public enum Threshold {
    /** Checked entries that are worth a message of vouching to every peer. */
    WORTH_VOUCHING(1024),
    /** Certified entries still to check, past which a process asks for its peers' word. */
    FAR_BEHIND(32_768),
    /** Signatures of firm batches in one job. */
    CHECKER_JOB(1024),
    /** Entries that are worth a job to file, and that are worth storing ahead of a tick. */
    SLICE(256),
    /** Arriving entries in one job. */
    CHECK_JOB(256),
    /** The entries that an owner puts in one batch. It goes to every peer, and the next tick waits behind it. */
    FULL_BATCH(1024),
    /** An owner's batches without a certificate, past which it proposes no more entries. */
    BATCHES_IN_FLIGHT(16),
    /** The same for the wait of the lowest of them. */
    LONGEST_FLIGHT_MS(Timer.LONGEST_FLIGHT.ms()),
    /** Entries that wait for their check, past which those who have sent the most are refused. */
    WAITING(32_768),
    /** The least time between two ticks. */
    TICK_SPACING_MS(Timer.TICK_SPACING.ms()),
    /** How long a tick waits for the slowest peers, once a quorum's ticks have come. */
    TICK_GATHERING_MS(Timer.TICK_GATHERING.ms()),
    /** How long it waits for that quorum. */
    TICK_PATIENCE_MS(Timer.TICK_PATIENCE.ms()),
    /** Heads whose shares are put off in case a link comes. They are about a second's work for a shard. */
    DEFERRED_HEADS(131_072),
    /** Entries still to check, for each worker, past which they go before the shares after the close. */
    UNSEEN_LINKS(4096),
    /** From so long before the close, an owner proposes in every tick. */
    WAVES_END_MS(Timer.WAVES_END.ms()),
    /** Bundles whose witnesses' signatures are verified in one job. */
    BELIEVER_JOB(128),
    /** Certificates in one message. Each takes up to 1.6 KB for each of its votes. */
    CERTIFICATES_IN_A_MESSAGE(256),
    /** Entries past which the oldest are left on disk, however large the heap. */
    ENTRIES_ON_HEAP(1 << 23),
    /** Batches whose headers are stored together, so that a start can skip their entries. */
    HEADERS_IN_A_RUN(32),
    /** Entries in an arriving batch that take longer to hash than a worker takes to wake. */
    WORTH_HASHING_AHEAD(64);

    private final int standard;

    Threshold(int standard) {
        this.standard = standard;
    }

    /** Its value in every real process. */
    public int standard() {
        return standard;
    }
}
