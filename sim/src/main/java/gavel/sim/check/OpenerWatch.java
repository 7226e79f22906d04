package gavel.sim.check;

import static gavel.sim.check.Invariant.PROGRESS;

import gavel.core.message.OpeningMessage;
import gavel.protocol.opening.ChunkId;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.Map;

/** Notices an opener that is kept combining. The deadline would too, but only after minutes of arithmetic. */
final class OpenerWatch {
    /** A liar may cost one round. Each round waits longer for the honest, so that a day has no time for this many. */
    private static final int MOST_ROUNDS = 100;

    private record Task(Machine opener, Digest auction, ChunkId chunk) {}

    private record Round(int number, Digest claim) {}

    private final Map<Task, Round> rounds = new HashMap<>();

    void sent(Machine honest, OpeningMessage.Propose propose) {
        Round round = rounds.merge(
                new Task(honest, propose.auction(), propose.chunk()),
                new Round(1, propose.claim().digest()),
                (last, next) -> last.claim.equals(next.claim) ? last : new Round(last.number + 1, next.claim));
        PROGRESS.require(
                round.number <= MOST_ROUNDS,
                () -> honest + " has combined " + propose.chunk() + " " + round.number + " times");
    }
}
