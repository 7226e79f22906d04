package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.votes;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TickInboxTest {
    private final Bench bench = new Bench();

    /** Ticks wait for as long as the disk does. */
    @Test
    void aPeersWaitingTicksHoldOnlySoMuchAndTakeNoOtherPeersRoom() {
        Batch own = first(LANE, Entries.NONE);
        LaneMessage.Tick padding = new LaneMessage.Tick(
                AUCTION,
                0,
                Optional.empty(),
                Collections.nCopies(2_000, votes(2, first(new LaneId(4, 1), Entries.NONE), 1)),
                Optional.empty());
        bench.lanes.onMessage(2, padding);
        bench.lanes.onMessage(2, padding);
        bench.lanes.onMessage(2, new LaneMessage.Tick(AUCTION, 0, Optional.of(own), padding.votes(), Optional.empty()));

        assertThat(bench.propose(first(new LaneId(3, 1), Entries.NONE))).containsExactly("vote 3.1#1");
        assertThat(bench.propose(own)).contains("vote 2.1#1");
    }
}
