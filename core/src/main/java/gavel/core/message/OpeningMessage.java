package gavel.core.message;

import gavel.protocol.opening.OpenedBundle;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.SealedScalar;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Roster;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Testimony;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/**
 * One auction's opening, inside a shard. A chunk takes two rounds, both led by its opener: {@link Ask} and {@link
 * Shared}, then {@link Propose} and {@link Confirm}. {@link Proved} announces the outcome. When every chunk is through,
 * {@link Held} leads to the unlock, {@link Release} opens the blinds, and {@link Keys}, {@link Witnessed} and
 * {@link Unsealed} divide the last of the work.
 */
public sealed interface OpeningMessage extends Message {
    Digest auction();

    /** About one chunk. All of these share the bulk connection, which keeps them in order. */
    sealed interface OfChunk extends OpeningMessage {
        ChunkId chunk();

        Form form();

        @Override
        default boolean bulk() {
            return true;
        }
    }

    /**
     * An opener asks for shares, to be sent as soon as the rules allow.
     *
     * @param skipped the positions that it wants none of
     * @param form of the combination that it means to make. It can make a plain one of blinded shares
     */
    @Tag(90)
    record Ask(Digest auction, ChunkId chunk, Places skipped, Form form) implements OfChunk {}

    /** Like {@link Ask}, but only for a worker that would be idle. A quorum has been asked, and some of it may be slow. */
    @Tag(103)
    record Invite(Digest auction, ChunkId chunk, Places skipped, Form form) implements OfChunk {}

    /** Takes back an {@link Ask} or an {@link Invite}. */
    @Tag(104)
    record Enough(Digest auction, ChunkId chunk, Form form) implements OfChunk {}

    /** The sender's shares. They need no proof yet: its confirmation will be one. */
    @Tag(91)
    record Shared(Digest auction, ChunkId chunk, Places skipped, Form form, Elements shares) implements OfChunk {
        public Shared {
            ChunkId.requireFits(shares);
        }
    }

    /** A quorum's shares as the opener combined them, not yet proved. */
    @Tag(92)
    record Propose(Digest auction, ChunkId chunk, Places skipped, Form form, Claim claim) implements OfChunk {
        public Propose {
            ChunkId.requireFits(claim.elements());
        }
    }

    /** The sender's proved share of the fold of the claim that has this digest, and its part of a {@link Testimony}. */
    @Tag(93)
    record Confirm(Digest auction, ChunkId chunk, Form form, Digest claim, ShareProof proof, Signature endorsement)
            implements OfChunk {}

    /** The proofs that make a {@link Combination} of the proposed claim that has this digest. */
    @Tag(94)
    record Proved(Digest auction, ChunkId chunk, Form form, Digest claim, List<ShareProof> proofs, Testimony testimony)
            implements OfChunk {
        public Proved {
            requireValidators(proofs.size());
        }

        public Whole with(Places skipped, Claim proposed) {
            return new Whole(
                    auction,
                    new Combination(chunk, Optional.of(skipped), form, proposed, proofs),
                    Optional.of(testimony));
        }
    }

    /** Asks for a chunk's combination, if the receiver has one. */
    @Tag(95)
    record Want(Digest auction, ChunkId chunk) implements OpeningMessage {}

    /** A combination. One that release 1.0 stored has no testimony, so its receiver checks the chunk itself. */
    @Tag(96)
    record Whole(Digest auction, Combination combination, Optional<Testimony> testimony) implements OfChunk {
        @Override
        public ChunkId chunk() {
            return combination.chunk();
        }

        @Override
        public Form form() {
            return combination.form();
        }
    }

    /** The sender has a verified combination of every chunk of the cut on its disk. */
    @Tag(97)
    record Held(Digest auction, Vote vote) implements OpeningMessage {}

    /** Plain shares of every blind: the sender's own, or a whole quorum's for one who asks late. */
    @Tag(98)
    record Release(Digest auction, List<ProvedShares> releases) implements OpeningMessage {
        public Release {
            requireValidators(releases.size());
            releases.forEach(
                    release -> requireValidators(Math.ceilDiv(release.shares().size(), SealedScalar.COPIES)));
        }
    }

    @Tag(99)
    record WantRelease(Digest auction) implements OpeningMessage {}

    /** About a few chunks, since with links one has too few heads to be worth a message. It is filed under the first. */
sealed interface OfBundle extends OfChunk {
List<ChunkId> chunks();

@Override
default ChunkId chunk() {
return chunks().getFirst();
}

@Override
default Form form() {
return Form.PLAIN;
}
}

/** K for each valid head of each chunk, sent to a witness. It needs no proof: the witness checks it against its own W. */
@Tag(100)
record Keys(Digest auction, List<ChunkId> chunks, List<Elements> keys) implements OfBundle {
public Keys {
chunks = OpenedBundle.bounded(chunks, keys.size());
ChunkId.requireFits(keys.toArray(Elements[]::new));
}
}

/** A witness's signature on the amounts that it knows those chunks to open to. */
@Tag(101)
record Witnessed(Digest auction, List<ChunkId> chunks, Signature endorsement) implements OpeningMessage {
public Witnessed {
chunks = OpenedBundle.bounded(chunks, chunks.size());
}
}

/** Those amounts, signed by so many witnesses that one is honest. */
@Tag(102)
record Unsealed(Digest auction, OpenedBundle opened, List<Endorsement> witnesses) implements OfBundle {
public Unsealed {
witnesses = Endorsement.bounded(witnesses);
}

@Override
public List<ChunkId> chunks() {
return opened.chunks();
}
}

private static void requireValidators(int count) {
        if (count > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no cluster has " + count + " validators");
        }
    }
}
