package gavel.client.legacy;

import gavel.wire.Added;
import java.util.Optional;

/**
 * What releases 4.0.0 to 5.0.0 kept with an entry that they sealed without a read, in order to date it later. Nothing dates it now.
 * It is public for its encoding.
 *
 * @param twins for a new bid whose line the library chose, how many rows of its request had its words. Otherwise 0
 */
public record Undated(long estimateNs, @Added Optional<Long> slewNs, Reach reach, int twins) {

    /** What the instruction was meant to override. */
    public enum Reach {
        NOTHING,
        ITS_BID,
        ITS_LINE,
        ITS_LOT,
        ITS_REFERENCE
    }
}
