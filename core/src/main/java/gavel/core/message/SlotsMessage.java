package gavel.core.message;

import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** How a process learns from its validator's other processes whether their shards have revealed some slots. */
public sealed interface SlotsMessage extends Message {
    @Tag(154)
    record Search(long id, Digest auction, List<Digest> slots) implements SlotsMessage {}

    /** Neither is true if the sender does not hold its shard's rows. */
    @Tag(155)
    record Searched(long id, boolean lacksAll, boolean hasOne) implements SlotsMessage {}
}
