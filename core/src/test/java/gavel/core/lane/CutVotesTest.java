package gavel.core.lane;

import static gavel.core.lane.Bench.ALL;
import static gavel.core.lane.Bench.AUCTION;
import static gavel.core.lane.Bench.CLUSTER;
import static gavel.core.lane.Bench.after;
import static gavel.core.lane.Bench.bid;
import static gavel.core.lane.Bench.certify;
import static gavel.core.lane.Bench.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.message.LaneMessage;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutVotesTest {
    private final Bench bench = new Bench(new ManualHost());

    @Test
    void votesOnlyForTheBatchThatTheCutEndsOnAndWithTheCutsStamp() {
        Batch one = first(bid(1));
        Batch two = after(certify(one, 9), bid(1));
        List.of(one, two).forEach(bench::propose);
        bench.lanes.absorb(3, List.of(certify(two, 12)));
        bench.host.runMs(11_000);
        assertThat(bench.host.take(LaneMessage.VotedOnCut.class)).isEmpty();

        bench.lanes.cut(Cut.of(CLUSTER, List.of(certify(one, 8))));
        assertThat(bench.host.take(LaneMessage.VotedOnCut.class))
                .extracting(LaneMessage.VotedOnCut::header)
                .containsExactly(CutVotes.after(one.header(), 8).digest());
    }

    @Test
    void theHeaderVotedForFitsNoBatch() {
        CertifiedHeader one = certify(first(bid(1)), 5);
        Batch empty = after(one, Entries.NONE);
        BatchHeader header = CutVotes.after(one.header(), 5);
        assertThat(new Batch(header, empty.previous(), Entries.NONE, empty.signature()).matchesHeader(CLUSTER))
                .isFalse();
    }

    @Test
    void theLastBatchGetsItsReceiptsFromAQuorumOfThem() {
        bench.host.runMs(9_900);
        Entries bid = bid(10);
        List<Answers> replies = bench.submit(bid);
        bench.round();
        CertifiedHeader last = bench.lanes.tips().getFirst();
        long stampNs = last.certificate().stampNs(CLUSTER);
        bench.host.runMs(500);

        Digest header = CutVotes.after(last.header(), stampNs).digest();
        for (int voter = 2; voter <= 4; voter++) {
            assertThat(replies).isEmpty();
            bench.lanes.onVoted(voter, new LaneMessage.VotedOnCut(AUCTION, header, ALL.vote(voter, header, 1)));
        }
        Answers answers = replies.getFirst();
        Receipt receipt =
                answers.receipt((Answers.Acknowledged) answers.answers().getFirst());
        assertThat(receipt.verify(CLUSTER, AUCTION, 0, bid.leaf(0))).isTrue();
        assertThat(receipt.rank().stampNs()).isEqualTo(stampNs);
    }

    @Test
    void withoutThemItsClientsAreLetGo() {
        bench.host.runMs(9_900);
        List<Answers> replies = bench.submit(bid(10));
        bench.round();
        bench.host.runMs(1_200);
        assertThat(replies.getFirst().answers()).singleElement().isInstanceOf(Answers.Pending.class);
    }
}
