package gavel.core.message;

import gavel.crypto.sign.Signature;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Votes;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** One auction's traffic inside a shard, from the first batch to the cut. Only ticks flow while nothing is lost. */
public sealed interface LaneMessage extends Message {
    Digest auction();

    /**
     * All that a process says in one tick, after one sync of its disk.
     *
     * @param number sets the pace, and nothing else
     * @param batch the next of the sender's lane
     */
    @Tag(20)
    record Tick(Digest auction, long number, Optional<Batch> batch, List<Votes> votes, Optional<Acks> acks)
            implements LaneMessage {
        @Override
        public boolean perishable() {
            return true;
        }
    }

    /** A batch by its number in a lane. */
    record Height(LaneId lane, int number) {}

    /** An owner's batches that are long without a certificate. The receiver votes again, or fetches them. */
    @Tag(21)
    record AskVotes(Digest auction, List<Promise> batches) implements LaneMessage {}

    /** Asks for acks of these batches, again or for the first time. */
    @Tag(27)
    record AskAcks(Digest auction, List<Height> batches) implements LaneMessage {}

    /** Asks for the earliest certificates that reach these batches, and for the tips of their lanes. */
    @Tag(28)
    record AskCertificates(Digest auction, List<Height> batches) implements LaneMessage {}

    /** The sender's tips. It asks for any that are higher. */
    @Tag(22)
    record Have(Digest auction, List<Height> heights) implements LaneMessage {}

    /** Asks for the receiver's tips, which are as high as any batch that it has acked. */
    @Tag(46)
    record AskTips(Digest auction, long question) implements LaneMessage {}

    @Tag(47)
    record TipsAre(Digest auction, long question, List<Height> heights) implements LaneMessage {}

    /**
     * Certificates that the receiver may lack.
     *
     * @param claimed whether the sender has acked on these, and waits for the receiver's lane to record them
     */
    @Tag(23)
    record Certified(Digest auction, CertificateBundle bundle, boolean claimed) implements LaneMessage {}

    /** Asks for the batch with this number and digest, and for those below it down to number {@code lowest}. */
    @Tag(24)
    record Fetch(Digest auction, BatchId batch, int lowest) implements LaneMessage {}

    /** As many of the batches asked for as the sender has and will send at once, highest first. */
    @Tag(25)
    record Batches(Digest auction, BatchId asked, List<StoredBatch> batches) implements LaneMessage {
        @Override
        public boolean bulk() {
            return true;
        }
    }

    /**
     * Every signature in each lane's firm batches is good, up to these.
     *
     * @param behind whether the sender wants the receiver's word in return
     */
    @Tag(35)
    record Vouch(Digest auction, List<Height> heights, boolean behind) implements LaneMessage {}

    /** A sealed process's report. */
    @Tag(26)
    record Sealed(Digest auction, Report report) implements LaneMessage {}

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
    record AskBacks(Digest auction, List<Digest> statements) implements LaneMessage {
        public AskBacks {
            requireOneForEachReport(statements);
        }
    }

    @Tag(33)
    record Backs(Digest auction, Digest statement, Signature signature) implements LaneMessage {}

    /**
     * Asks the shard to attest a cut.
     *
     * @param backed the reports in it whose certificates the sender has not kept
     */
    @Tag(29)
    record ProposeCut(Digest auction, Cut cut, List<Backed> backed) implements LaneMessage {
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
    record AttestCut(Digest auction, Digest statement, Vote vote) implements LaneMessage {}

    /** The sender's cut has its attestation, so the receiver need not make one. */
    @Tag(31)
    record Attested(CutProof proof) implements LaneMessage {
        @Override
        public Digest auction() {
            return proof.auction();
        }
    }

    private static void requireOneForEachReport(List<?> items) {
        if (items.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no shard has " + items.size() + " reports");
        }
    }
}
