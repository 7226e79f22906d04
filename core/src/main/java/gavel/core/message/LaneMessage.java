package gavel.core.message;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Votes;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** The traffic of one auction's lanes inside a shard. Only ticks flow while nothing is lost. */
public sealed interface LaneMessage extends BiddingMessage {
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

    /**
     * How long the oldest entry that awaits the sender's lane has waited.
     *
     * @param halted whether that lane takes no bids for now
     */
    @Tag(44)
    record Queued(Digest auction, long waitedNs, boolean halted) implements LaneMessage {}

    /** Clients' entries that the sender's lane is too slow for. The receiver judges them as if a client had sent them. */
    @Tag(45)
    record Passed(Digest auction, Entries entries) implements LaneMessage {}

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
}
