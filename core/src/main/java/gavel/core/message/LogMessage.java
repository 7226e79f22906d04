package gavel.core.message;

import gavel.crypto.sign.Signature;
import gavel.protocol.Edition;
import gavel.protocol.close.Cut;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Lock;
import gavel.protocol.log.Phase;
import gavel.protocol.log.ViewProof;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** The control log's traffic. */
public sealed interface LogMessage extends Message {
    /** Gives a command to a process of the first shard. */
    @Tag(50)
    record Submit(Command command) implements LogMessage {
        @Override
        public boolean bulk() {
            return large(command);
        }
    }

    /**
     * The leader's block for one height and view.
     *
     * @param lock the leader's lock, if that is why it proposes this block
     * @param body left out when the proposal is repeated
     */
    @Tag(51)
    record Propose(long view, BlockHeader header, Optional<Lock> lock, Optional<Body> body) implements LogMessage {
        @Override
        public boolean bulk() {
            return body.filter(LogMessage::large).isPresent();
        }
    }

    @Tag(52)
    record Voted(Phase phase, long view, BlockHeader header, Vote vote) implements LogMessage {}

    @Tag(53)
    record Wished(ViewProof.Wish wish) implements LogMessage {}

    @Tag(54)
    record NewView(ViewProof proof) implements LogMessage {}

    /** The rounds in which an earlier boot of a process may have voted, and this one therefore may not. */
    record Abstention(long view, long height) {
        public boolean covers(long inView, long atHeight) {
            return inView <= view && atHeight <= height;
        }
    }

    /**
     * Where the sender stands in the log.
     *
     * @param height of the last block applied
     * @param abstention empty until the sender votes at all. If it covers the present round, the sender asks for a later view
     * @param asks whether the sender wants a status back
     */
    @Tag(55)
    record Status(long height, long view, Optional<Abstention> abstention, Optional<Lock> lock, boolean asks)
            implements LogMessage {}

    /** Asks for the body of a block that may not be committed yet. */
    @Tag(56)
    record FetchBody(long height, Digest body) implements LogMessage {
        public static FetchBody of(BlockHeader header) {
            return new FetchBody(header.height(), header.commands());
        }
    }

    @Tag(57)
    record FetchedBody(Body body) implements LogMessage {
        @Override
        public boolean bulk() {
            return large(body);
        }
    }

    /** Asks for committed blocks from a height on. With {@code orSnapshot}, a checkpoint may be offered instead. */
    @Tag(58)
    record FetchBlocks(long from, boolean orSnapshot) implements LogMessage {}

    @Tag(59)
    record Blocks(List<Block> blocks) implements LogMessage {
        public static final int MAX = 64;

        public Blocks {
            if (blocks.size() > MAX) {
                throw new IllegalArgumentException("a page has at most " + MAX + " blocks, not " + blocks.size());
            }
        }

        @Override
        public boolean bulk() {
            return blocks.size() > 2 || blocks.stream().anyMatch(block -> large(block.body()));
        }
    }

    @Tag(60)
    record OfferSnapshot(CertifiedCheckpoint checkpoint) implements LogMessage {}

    @Tag(61)
    record FetchPage(long height, int page) implements LogMessage {}

    @Tag(62)
    record SnapshotPage(long height, int page, byte[] bytes) implements LogMessage {
        @Override
        public boolean bulk() {
            return true;
        }
    }

    /** The sender has computed this checkpoint and lacks its certificate. In the first shard it adds its vote. */
    @Tag(63)
    record Vouch(long height, Optional<Vote> vote) implements LogMessage {}

    @Tag(64)
    record Vouched(long height, Certificate certificate) implements LogMessage {}

    /** Asks for old blocks from a height on, for a process that has jumped over them. */
    @Tag(65)
    record FetchHistory(long from) implements LogMessage {}

    /** In place of a {@link Submit}, for a large command that the receiver is likely to have. */
    @Tag(66)
    record Offer(Digest subject) implements LogMessage {}

    @Tag(67)
    record FetchCommand(Digest subject) implements LogMessage {}

    /** Asks for an {@link Echo} at once. The time is the sender's monotonic clock. */
    @Tag(80)
    record Probe(long sentNs) implements LogMessage {}

    @Tag(81)
    record Echo(long sentNs) implements LogMessage {}

    /** Asks a process of the first shard how far the log may have come. */
    @Tag(82)
    record AskHeight(long question) implements LogMessage {
        @Override
        public boolean rides() {
            return true;
        }
    }

    /**
     * No block above this height had the sender's commit vote when the question reached it.
     *
     * @param withoutQuorum for another shard: the sender could not have a quorum confirm it
     */
    @Tag(83)
    record Height(long question, long height, boolean withoutQuorum) implements LogMessage {
        @Override
        public boolean rides() {
            return true;
        }
    }

    /** A vote for {@link Command.AdoptRules}. */
    @Tag(84)
    record RulesVote(Edition edition, Vote vote) implements LogMessage {}

    /** A validator's word of when it first had an urgent order. */
    record Sighting(int validator, long atNs, Signature signature) {}

    record Seen(Digest order, List<Sighting> by) {}

    /**
     * Who had which orders when. A peer answers with its own, unless this has none.
     *
     * @param isAll whether the sender votes, and holds no other order that would void bids
     */
    @Tag(85)
    record Sighted(List<Seen> orders, boolean isAll) implements LogMessage {
        @Override
        public boolean bulk() {
            return orders.size() > 16;
        }
    }

    /** From a machine to the running one that it takes over from. */
    @Tag(86)
    record ClaimBequest(int index) implements LogMessage {}

    /**
     * One of so many held orders and proposed blocks, if there is one at that index.
     *
     * @param seen present for a held order
     */
    @Tag(87)
    record Bequeathed(long height, int index, int count, Optional<Body> body, Optional<Seen> seen)
            implements LogMessage {
        @Override
        public boolean bulk() {
            return body.isPresent();
        }
    }

    private static boolean large(Body body) {
        return body.commands().stream().anyMatch(LogMessage::large);
    }

    private static boolean large(Command command) {
        return command instanceof Order
                || command instanceof Command.OrderV1
                || (command instanceof Command.CloseShard close
                        && close.proof().cut().points().size() > Cut.MAX_LANES / 4)
                || command instanceof Command.Settle;
    }
}
