package gavel.client.former;

import gavel.protocol.bid.Change;
import java.util.Optional;

/**
 * When a change was given.
 *
 * @param localNs by this machine's clock, which orders one folder's changes
 * @param aheadNs how far the validators' clocks were ahead of it, if they had said
 */
record Moment(long localNs, Optional<Long> aheadNs) {
    /** For a change of a release that kept no times. Any other copy's may be later. */
    static final Moment UNKNOWN = new Moment(0, Optional.of(0L));

    /** By the validators' clocks, as far as is known. That orders it among other copies' changes. */
    long clusterNs() {
        return localNs + aheadNs.orElse(0L);
    }

    /** The least for a change that is given then. */
    long revision() {
        return Change.revisionAt(clusterNs());
    }

    /** A count says nothing of the time. */
    boolean isAfterDateOf(BidStore.Sealed change) {
        return Change.isDate(change.revision()) && change.revision() < revision();
    }

    /** Takes the present difference between the clocks, if none was known then. */
    Moment or(Optional<Long> presentAheadNs) {
        return new Moment(localNs, aheadNs.or(() -> presentAheadNs));
    }
}
