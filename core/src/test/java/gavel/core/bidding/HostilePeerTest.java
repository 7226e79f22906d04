package gavel.core.bidding;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.stamp;
import static gavel.core.bidding.Batches.times;
import static gavel.core.bidding.Batches.tip;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What one dishonest peer can do with messages that are well formed and well signed. */
class HostilePeerTest {
    private final Bench bench = new Bench();
    private final Batch one = first(bid(1));

    @Test
    void aCertificateShownAfterTheSealChangesNoReport() {
        bench.runUntil(CLOSE_MS);
        bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(one, 5), false));
        bench.run(1_000);

        assertThat(bench.host.take(CloseMessage.Sealed.class))
                .hasSizeGreaterThan(1)
                .allMatch(sent -> sent.report().claims().equals(cut()));
    }

    @Test
    void aReportThatKeepsGrowingCannotKeepTheCutChanging() {
        bench.report(3, cut());
        bench.report(4, cut());
        Batch top = one;
        for (int round = 0; round < 30; round++, top = after(top, Entries.NONE)) {
            bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(top, 5 + round), false));
            bench.report(2, cut(tip(top, 5 + round)));
            bench.run(50);
        }

        assertThat(bench.host.take(CloseMessage.ProposeCut.class).stream().distinct())
                .hasSizeBetween(2, 6);
    }

    @Test
    void aHeaderShownToSomeVotersCannotSplitTheAcksOfAFirmBatch() {
        Batch record = after(one, Entries.NONE, stamp(one, 20));
        bench.propose(one);
        bench.certify(one, 10);
        bench.propose(record);
        bench.certify(record, 30);
        bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, certificate(one, 10), false));
        assertThat(bench.propose(after(record, Entries.NONE, stamp(one, 15)))).contains("vote 2.1#3");

        assertThat(bench.hear(3, new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1)))))
                .containsExactly("ack 2.1#1 at 20");
    }

    @Test
    void aPromisedBatchThatWouldBeRefusedIsNotFetched() {
        Entries full = times(BatchHeader.MAX_ENTRIES, bid(1));
        Batch top = first(full);
        for (int held = 0; held <= ShardLimits.UNCERTIFIED_PER_OWNER; held += full.count(), top = after(top, full)) {
            bench.propose(top);
        }
        bench.hear(
                2,
                new LaneMessage.AskVotes(
                        AUCTION, List.of(first(new LaneId(2, 2), full).promise())));
        bench.run(1_000);

        assertThat(bench.host.take(LaneMessage.Fetch.class))
                .as("only its owner, which offered it, is asked, and once")
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void aPeersWordMovesTheVoteClockOnlyALittlePastWhatItCanShow() {
        assertThat(voteTimeNsAfterInheriting(ns(5_020))).isEqualTo(ns(5_020) + 1);
        assertThat(voteTimeNsAfterInheriting(Long.MAX_VALUE)).isEqualTo(ns(5_000) + Timer.AIM_PAST_FLOOR.ns() + 1);
    }

    private long voteTimeNsAfterInheriting(long ackedNs) {
        CertificateBundle shown = certificate(first(new LaneId(3, 1), bid(1)), 5_000);
        Bench restarted = new Bench().restarted(Map.of(2, new LaneMemory(shown, List.of(), List.of(), ackedNs)));
        restarted.propose(one);
        return restarted.lastVote().timeNs();
    }
}
