package gavel.core.message;

import gavel.wire.Digest;
import gavel.wire.Tag;

/** How a process learns that a settled auction which it lacks has gone to its peers' archives. */
public sealed interface RefillMessage extends Message {
    @Tag(160)
    record Lacks(Digest auction) implements RefillMessage {}

    @Tag(161)
    record Archived(Digest auction) implements RefillMessage {}

    /** The answer of a process that has not archived it. */
    @Tag(162)
    record Kept(Digest auction, boolean whole) implements RefillMessage {}
}
