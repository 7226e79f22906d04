package gavel.core;

import gavel.protocol.lane.BatchHeader;

/**
 * A size at which the core changes how it works. Each decides only what is quickest, so any value from 1 up must keep
 * every promise. The simulator relies on that: it lowers them, so that a day of a hundred bids is a rush.
 */
public enum Threshold {
    /** Checked entries that are worth a message of vouching to every peer. */
    WORTH_VOUCHING(1024),
    /** Certified entries still to check, past which a process asks for its peers' word. */
    FAR_BEHIND(32_768),
    /** Signatures of firm batches in one job. */
    CHECKER_JOB(1024),
    /** Arriving entries in one job. */
    INTAKE_JOB(256),
    /** Entries of one account on one connection in a tenth of a second, past which they are bulk. */
    BURST(32),
    /** So much bulk pays for a round of its own, and does not wait for the beat. */
    BULK_WORTH_A_ROUND(128),
    /** The bulk in a batch while rounds are slow: one of a client's requests, which is answered only as a whole. */
    LEAST_BULK(256),
    /** The entries that an owner puts in one batch. */
    FULL_BATCH(BatchHeader.MAX_ENTRIES),
    /**
     * Entries that wait for their check at one entry validator. With the batch that waits after them, they are as many as
     * it can acknowledge before their clients would rather have been refused.
     */
    WAITING(BatchHeader.MAX_ENTRIES),
    /** The same for bursts, which keep nobody else waiting. */
    WAITING_IN_BULK(16_384),
    /** Chunks whose witnesses' signatures are verified in one job. */
    BELIEVER_JOB(128);

    private final int standard;

    Threshold(int standard) {
        this.standard = standard;
    }

    /** Its value in every real process. */
    public int standard() {
        return standard;
    }
}
