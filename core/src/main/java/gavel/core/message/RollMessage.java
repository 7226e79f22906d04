package gavel.core.message;

import gavel.protocol.quorum.Vote;
import gavel.protocol.roll.Asker;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** How a process gets a quorum of its shard to sign one answer for all who have just asked it. */
public sealed interface RollMessage extends Message {
    int MOST_ASKERS = 512;

    @Override
    default boolean rides() {
        return true;
    }

    @Override
    default boolean ridesNearAClose() {
        return true;
    }

    /** How far each lane of an auction is to be counted. */
    record Frontier(Digest auction, List<LaneMessage.Height> heights) {}

    /** The receiver notes what it has promised by now. If that is wanted at once, it signs what that gives these askers. */
    @Tag(180)
    record Call(long number, List<Asker> askers, boolean atOnce) implements RollMessage {}

    /** Answers differ while an asker is bidding. So the receiver signs, or signs again, and counts at least this far. */
    @Tag(181)
    record Recall(long number, List<Frontier> frontiers) implements RollMessage {}

    /** The vote is dated when the call came. */
    @Tag(182)
    record Signed(long number, Digest statement, Vote vote) implements RollMessage {}
}
