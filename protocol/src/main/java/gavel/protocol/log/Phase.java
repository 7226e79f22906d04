package gavel.protocol.log;

import gavel.wire.Digest;
import gavel.wire.Domain;

/** The two rounds of votes on a block. */
public enum Phase {
    /** A quorum shows that no other block can get this far in this view, and that honest disks hold its body. */
    PREPARE,
    /** A quorum is locked on the block, so no later view can choose another. */
    COMMIT;

    private static final Domain STATEMENT = new Domain("log-vote");

    public Digest statement(long view, BlockHeader header) {
        return STATEMENT.hash(this, view, header.digest());
    }
}
