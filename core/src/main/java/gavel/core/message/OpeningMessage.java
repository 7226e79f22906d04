package gavel.core.message;

import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Roster;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/**
 * One auction's opening, inside a shard. A chunk takes two rounds, both led by its opener: {@link Ask} and {@link
 * Shared}, then {@link Propose} and {@link Confirm}. {@link Proved} announces the outcome.
 */
public sealed interface OpeningMessage extends Message {
    Digest auction();

    /** About one chunk. All of these share the bulk connection, which keeps them in order. */
    sealed interface OfChunk extends OpeningMessage {
        ChunkId chunk();

        @Override
        default boolean bulk() {
            return true;
        }
    }

    /** An opener asks for shares, to be sent as soon as the rules allow. */
    @Tag(90)
    record Ask(Digest auction, ChunkId chunk) implements OfChunk {}

    /** The sender's shares. They need no proof yet: its confirmation will be one. */
    @Tag(91)
    record Shared(Digest auction, ChunkId chunk, Elements shares) implements OfChunk {
        public Shared {
            requireChunk(shares);
        }
    }

    /** A quorum's shares as the opener combined them, not yet proved. */
    @Tag(92)
    record Propose(Digest auction, ChunkId chunk, Elements elements) implements OfChunk {
        public Propose {
            requireChunk(elements);
        }
    }

    /** The sender's proved share of the fold of the proposal whose elements have this digest. */
    @Tag(93)
    record Confirm(Digest auction, ChunkId chunk, Digest proposal, ShareProof proof) implements OfChunk {}

    /** The proofs that make a {@link Combination} of the proposal whose elements have this digest. */
    @Tag(94)
    record Proved(Digest auction, ChunkId chunk, Digest proposal, List<ShareProof> proofs) implements OfChunk {
        public Proved {
            if (proofs.size() > Roster.MAX_VALIDATORS) {
                throw new IllegalArgumentException("no quorum has " + proofs.size() + " proofs");
            }
        }
    }

    /** Asks for a chunk's combination, if the receiver has one. */
    @Tag(95)
    record Want(Digest auction, ChunkId chunk) implements OfChunk {}

    @Tag(96)
    record Whole(Digest auction, Combination combination) implements OfChunk {
        @Override
        public ChunkId chunk() {
            return combination.chunk();
        }
    }

    private static void requireChunk(Elements elements) {
        if (elements.size() > ChunkId.MAX_SIZE) {
            throw new IllegalArgumentException("no chunk has " + elements);
        }
    }
}
