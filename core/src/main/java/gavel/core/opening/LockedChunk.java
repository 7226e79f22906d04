package gavel.core.opening;

import gavel.core.opening.ChunkState.Locked;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Places;

/** A chunk's combination and heads as they were when a job began. Only that job uses the methods. */
record LockedChunk(Source source, Locked locked, Places needless) {
    static LockedChunk of(Parts parts, ChunkState state) {
        return new LockedChunk(
                state.source, (Locked) state.stage(), parts.heads().needless(state.id));
    }

    Bodies bodies() {
        return source.bodies(locked, needless);
    }

    Scalar blind(ThresholdKey key, OpenBlinds blinds) {
        return OpenedChunk.of(locked.combination(), blinds).blind(key);
    }
}
