package gavel.core.message;

import gavel.crypto.sign.Signature;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Exclusion;
import gavel.protocol.api.Limits;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.util.List;

/** One auction's traffic inside a shard from the seal to the cut: reports, the making of a cut from them, and the word that it lacks a late entry. */
public sealed interface CloseMessage extends BiddingMessage {
    /** A sealed process's report. */
    @Tag(26)
    record Sealed(Digest auction, Report report) implements CloseMessage {}

    /** A report's points, and the signatures of validators that have found a certificate for each. */
    record Backed(Cut points, List<Endorsement> endorsements) {
        private static final Domain STATEMENT = new Domain("backed");

        public Backed {
            endorsements = Endorsement.bounded(endorsements);
        }

        public static Digest statement(Cluster cluster, int shard, Digest auction, Cut points) {
            return STATEMENT.hash(cluster.id(), shard, auction, points);
        }
    }

    /** Asks for the receiver's signature on each of these {@link Backed#statement}s that it can give. */
    @Tag(32)
    record AskBacks(Digest auction, List<Digest> statements) implements CloseMessage {
        public AskBacks {
            requireOneForEachReport(statements);
        }
    }

    @Tag(33)
    record Backs(Digest auction, Digest statement, Signature signature) implements CloseMessage {}

    /**
     * Asks the shard to attest a cut.
     *
     * @param backed the reports in it whose certificates the sender has not kept
     */
    @Tag(29)
    record ProposeCut(Digest auction, Cut cut, List<Backed> backed) implements CloseMessage {
        public ProposeCut {
            requireOneForEachReport(backed);
        }

        public ProposeCut(Digest auction, Cut cut) {
            this(auction, cut, List.of());
        }

        public int points() {
            return cut.points().size()
                    + backed.stream()
                            .mapToInt(it -> it.points().points().size())
                            .sum();
        }
    }

    /** A vote on the {@link CutProof#statement} of the receiver's cut. */
    @Tag(30)
    record AttestCut(Digest auction, Digest statement, Vote vote) implements CloseMessage {}

    /** The sender's cut has its attestation, so the receiver need not make one. */
    @Tag(31)
    record Attested(CutProof proof) implements CloseMessage {
        @Override
        public Digest auction() {
            return proof.auction();
        }
    }

    /** Asks for the receiver's signature on an {@link Exclusion} of these clients' slots. */
    @Tag(48)
    record AskExcluded(Digest auction, List<List<Digest>> requests) implements CloseMessage {
        public static final int MAX_SLOTS = 2 * Limits.ENTRIES;

        public AskExcluded {
            if (requests.isEmpty() || requests.stream().anyMatch(List::isEmpty) || slots(requests) > MAX_SLOTS) {
                throw new IllegalArgumentException(
                        "an exclusion has from 1 to " + MAX_SLOTS + " slots, and no empty leaf");
            }
        }

        public static int slots(List<List<Digest>> requests) {
            return requests.stream().mapToInt(List::size).sum();
        }
    }

    @Tag(49)
    record Excluded(Digest auction, Digest statement, Signature signature) implements CloseMessage {}

    private static void requireOneForEachReport(List<?> items) {
        if (items.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no shard has " + items.size() + " reports");
        }
    }
}
