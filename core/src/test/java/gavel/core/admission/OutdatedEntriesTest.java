package gavel.core.admission;

import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.affirmation;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.countedChange;
import static gavel.core.bidding.Batches.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.wire.Domain;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that only an earlier release made gets into an auction with lines. */
class OutdatedEntriesTest {
    private final Bench bench = new Bench();

    static List<Entries> outdated() {
        Entries bid = bid(1);
        return List.of(Batches.oldBid(1), countedChange(bid, 0, 1), countedChange(bid, 1, 1), affirmation(bid));
    }

    @ParameterizedTest
    @MethodSource("outdated")
    void itIsRefused(Entries outdated) {
        assertThat(ChangesTest.send(bench, outdated)).containsExactly("outdated_entry");
    }

    @ParameterizedTest
    @MethodSource("outdated")
    void aLiarsBatchWithOneGetsNoVote(Entries outdated) {
        assertThat(bench.propose(first(outdated), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");
    }

    @Test
    void aBatchOfTheFirstFormatGetsNoVoteHoweverItIsOffered() {
        Entries bid = bid(1);
        ReceiptHeader header =
                new ReceiptHeader(AUCTION, 0, LANE, 1, 0, 1, bid.tree().root(), ReceiptHeader.Link.NONE);
        BatchV1 old = new BatchV1(
                header,
                Optional.empty(),
                bid,
                ALL.identity(2).sign(new Domain("batch-signature").hash(header.digest())));
        bench.hear(2, new LaneMessage.AskVotes(AUCTION, List.of(old.promise())));
        bench.run(500);
        assertThat(bench.host.take(LaneMessage.Fetch.class)).isEmpty();

        Bench later = bench.restarted(
                Map.of(2, new LaneMemory(CertificateBundle.EMPTY, List.of(), List.of(old.promise()), 0)));
        later.run(500);
        assertThat(later.host.take(LaneMessage.Fetch.class)).isNotEmpty();
        assertThat(later.hear(2, new LaneMessage.Batches(AUCTION, old.id(), List.of(old))))
                .isEmpty();
        assertThat(later.lanes.heldBatches(0)).isEmpty();
    }
}
