package gavel.core.host;

/** Why an entry is refused as {@code busy}. The client is told only that, and the {@link Meter} the cause. */
public enum Busy {
    /** Its client would wait only so long, and receipts take longer now. */
    TOO_SLOW_FOR_CLIENT,
    /** The peers wait for this process's votes, and can take the entry sooner. */
    HOLDS_UP_PEERS,
    /** Too many entries are on their way from the port to the core's thread. */
    PORT_QUEUE,
    /** Too many entries wait for their check. */
    CHECK_QUEUE,
    /** Its sender's entries were mostly forged, and the checks for such senders are used up. */
    SUSPECT,
    /** The lane's oldest batch has waited too long for its certificate. */
    LANE_STALLED,
    /** The disk does not answer. */
    DISK_STALLED,
    /** More bids are waiting for shares than could be opened in time. */
    UNSHARED_HEADS,
    /** It was to be refused for another reason, which a quorum did not confirm in time. */
    UNCONFIRMED_REFUSAL,
    /** It came after the close, and too many others wait for the cut or for a search of the rows. */
    LATE_QUEUE
}
