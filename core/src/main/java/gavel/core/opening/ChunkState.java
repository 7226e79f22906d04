package gavel.core.opening;

import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Shared;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.Unblinding;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far one checked chunk has got in this process. */
final class ChunkState {
    /** An opener's latest proposal, with the work done on it here. */
    record Offer(Propose proposal, Fold fold, Confirm confirm) {}

    /** A verified blinded combination that is waiting for the blinds. */
    record Locked(Combination combination, Unblinding unblinding) {}

    private record Sign(int opener, Class<?> kind) {}

    final ChunkId id;
    final Chunk chunk;
    /** A bit for each validator whose turn to open it comes before this one's. */
    final long ahead;

    final long checkedNs;
    final Map<Integer, Offer> offers = new HashMap<>();

    /** This validator's shares, kept for a second opener. */
    @Nullable
    Shared shared;

    @Nullable
    Locked locked;

    /** Whether a job that would finish its current stage is running. */
    boolean accepting;

    /** Whether a verified combination of it is held. */
    boolean held;

    /** When an opener last showed that it was at work on it. */
    long attendedNs = Long.MIN_VALUE;

    /** A bit for each validator that has done so. */
    long openers;

    /** When its combination was last asked for. */
    long wantedNs = Long.MIN_VALUE;

    private final Set<Sign> signs = new HashSet<>();

    ChunkState(ChunkId id, Chunk chunk, long ahead, long checkedNs) {
        this.id = id;
        this.chunk = chunk;
        this.ahead = ahead;
        this.checkedNs = checkedNs;
    }

    /** Each kind of message counts once from each opener, so that one who never finishes cannot keep others off. */
    void attend(int opener, Class<?> kind, long nowNs) {
        if (signs.add(new Sign(opener, kind))) {
            attendedNs = nowNs;
            openers |= 1L << opener;
        }
    }

    void hold() {
        held = true;
        offers.clear();
        signs.clear();
        openers = 0;
    }
}
