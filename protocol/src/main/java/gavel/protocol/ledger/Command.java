package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.legacy.CutProofV1;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.ProvedBlind;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.protocol.tally.Settlement;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.util.List;

/** What the control log carries. Bids never enter it. */
public sealed interface Command
        permits Order,
                Command.OrderV1,
                Command.Close,
                Command.Publish,
                Command.HoldShard,
                Command.Settle,
                Command.AdoptRules {
    /** What it decides. Of the commands with one subject, only the first in the log has any effect. */
    Digest subject();

    /** Checks its signatures and proofs, which needs no ledger. {@link Ledger#wants} checks the rest. */
    boolean verify(Cluster cluster);

    /** Whether it keeps its meaning in the blocks that have it, but may enter no new one. */
    default boolean isRetired() {
        return false;
    }

    /** An order as logs up to 2.0.0 have it. It comes before {@link Ledger#upgradedAt}, and overtakes no other. */
    @Tag(1)
    record OrderV1(Order order) implements Command {
        @Override
        public Digest subject() {
            return order.subject();
        }

        @Override
        public boolean verify(Cluster cluster) {
            return order.verify(cluster);
        }

        @Override
        public boolean isRetired() {
            return true;
        }
    }

    /** Fixes one shard's cut. */
    sealed interface Close extends Command {
        Domain SUBJECT = new Domain("subject-close");

        Digest auction();

        int shard();

        Cut cut(Cluster cluster);

        @Override
        default Digest subject() {
            return SUBJECT.hash(auction(), shard());
        }
    }

    @Tag(6)
    record CloseShard(CutProof proof) implements Close {
        @Override
        public Digest auction() {
            return proof.auction();
        }

        @Override
        public int shard() {
            return proof.shard();
        }

        @Override
        public Cut cut(Cluster cluster) {
            return proof.cut();
        }

        @Override
        public boolean verify(Cluster cluster) {
            return proof.verify(cluster);
        }
    }

    /** In a stored log of version 1. */
    @Tag(2)
    record CloseShardV1(CutProofV1 proof) implements Close {
        @Override
        public Digest auction() {
            return proof.auction();
        }

        @Override
        public int shard() {
            return proof.shard();
        }

        @Override
        public Cut cut(Cluster cluster) {
            return proof.cut(cluster);
        }

        @Override
        public boolean verify(Cluster cluster) {
            return proof.verify(cluster);
        }

        @Override
        public boolean isRetired() {
            return true;
        }
    }

    /** Fixes one validator's blind for an auction. */
    sealed interface Publish extends Command {
        Domain SUBJECT = new Domain("subject-blind");

        /** At least one, all of one auction and validator. */
        List<Blind> copies();

        @Override
        default Digest subject() {
            Blind first = copies().getFirst();
            return SUBJECT.hash(first.auction(), first.validator());
        }
    }

    @Tag(7)
    record PublishProvedBlind(ProvedBlind blind) implements Publish {
        @Override
        public List<Blind> copies() {
            return blind.copies();
        }

        @Override
        public boolean verify(Cluster cluster) {
            return blind.verify(cluster);
        }
    }

    /** In a stored log of version 1. Nothing shows that the blind will open. */
    @Tag(3)
    record PublishBlind(Blind blind) implements Publish {
        @Override
        public List<Blind> copies() {
            return List.of(blind);
        }

        @Override
        public boolean verify(Cluster cluster) {
            return blind.verify(cluster);
        }

        @Override
        public boolean isRetired() {
            return true;
        }
    }

    /** A quorum of one shard holds W for its whole cut. */
    @Tag(4)
    record HoldShard(Digest auction, int shard, Certificate certificate) implements Command {
        private static final Domain STATEMENT = new Domain("held");
        private static final Domain SUBJECT = new Domain("subject-hold");

        public static Digest statement(Digest auction) {
            return STATEMENT.hash(auction);
        }

        @Override
        public Digest subject() {
            return SUBJECT.hash(auction, shard);
        }

        @Override
        public boolean verify(Cluster cluster) {
            return Checks.certifies(cluster, shard, statement(auction), certificate);
        }
    }

    /** Charges the winners and ends the auction. */
    @Tag(5)
    record Settle(Settlement settlement) implements Command {
        private static final Domain SUBJECT = new Domain("subject-settle");

        @Override
        public Digest subject() {
            return SUBJECT.hash(settlement.auction());
        }

        @Override
        public boolean verify(Cluster cluster) {
            return settlement.verify(cluster);
        }
    }

    /** Moves the ledger to a later edition, once a quorum has found that the cluster can take it. */
    @Tag(9)
    record AdoptRules(Edition edition, Certificate certificate) implements Command {
        private static final Domain STATEMENT = new Domain("adopt-rules");
        private static final Domain SUBJECT = new Domain("subject-rules");

        public static Digest statement(Edition edition) {
            return STATEMENT.hash(edition);
        }

        @Override
        public Digest subject() {
            return SUBJECT.hash(edition);
        }

        @Override
        public boolean verify(Cluster cluster) {
            return Checks.certifies(cluster, 0, statement(edition), certificate);
        }
    }
}
