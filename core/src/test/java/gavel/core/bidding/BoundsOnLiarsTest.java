package gavel.core.bidding;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.acks;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Bench.NO_BOOTS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LaneMessage;
import gavel.core.repair.Tips;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How much room and work a liar can cost by repeating what is allowed once. */
class BoundsOnLiarsTest {
    private static final int MANY = 40;

    private final Bench bench = new Bench();
    private final Entries bid = bid(1);
    private final Batch one = first(bid);

    @Test
    void anOwnerThatNeverRecordsPinsCertificatesInItsLatestLaneAloneAndNoneIsHandedOn() {
        LaneId latest = new LaneId(2, 2);
        showCertificates(LANE);
        showCertificates(latest);
        bench.propose(first(new LaneId(3, 1), bid));

        assertThat(numbersShown(LANE)).containsExactly(MANY);
        assertThat(numbersShown(latest)).hasSize(MANY);
        assertThat(bench.lanes.inheritance().memory(2, 2).certificates().certificates(CLUSTER))
                .extracting(BatchCertificate::number)
                .containsExactly(MANY, MANY);
    }

    /** The first point's certificate is forgotten meanwhile, so a second look at it would fail. */
    @Test
    void aCutThatWaitsForACertificateHasEachPointCheckedOnce() {
        Batch late = first(new LaneId(3, 1), bid);
        Cut waiting = cut(tip(one, 5), tip(late, 5));
        bench.certify(one, 5);
        Tips.Backing backing = bench.lanes.tips().backingOfCut(waiting);
        assertThat(backing.isWhole()).isFalse();

        bench.certify(after(one, Entries.NONE), 6);
        bench.certify(first(new LaneId(2, 2), bid), 7);
        bench.certify(late, 5);
        assertThat(bench.lanes.tips().backingOfCut(waiting).isWhole()).isFalse();
        assertThat(backing.isWhole()).isTrue();
    }

    @Test
    void aValidatorThatHasForgedManyAcksHasNoMoreOfThemChecked() {
        bench.makeFirm(one, 20);
        Reply reply = bench.send(1, bid);
        bench.ack(one, 20, 3);
        IntStream.rangeClosed(1, MANY).forEach(forgery -> bench.deliver(2, forged(forgery)));
        bench.ack(one, 20, 2);
        assertThat(reply.words()).isEmpty();
    }

    @Test
    void aFewForgedAcksDoNotSilenceIt() {
        bench.makeFirm(one, 20);
        Reply reply = bench.send(1, bid);
        bench.ack(one, 20, 3);
        IntStream.rangeClosed(1, 3).forEach(forgery -> bench.deliver(2, forged(forgery)));
        assertThat(reply.words()).isEmpty();
        bench.ack(one, 20, 2);
        reply.assertReceipt(bid, 20);
    }

    @Test
    void onePeersQuestionsAreAnsweredOverSeveralTicks() {
        List<Batch> lane =
                Stream.iterate(one, below -> after(below, bid)).limit(MANY).toList();
        bench.propose(lane.toArray(Batch[]::new));
        bench.makeFirm(lane.getLast(), 10);
        int before = bench.ticks.size();

        List<LaneMessage.Height> asked = IntStream.rangeClosed(1, MANY)
                .mapToObj(number -> new LaneMessage.Height(LANE, number))
                .toList();
        bench.lanes.onMessage(3, new LaneMessage.AskAcks(AUCTION, asked));
        assertThat(bench.run(500)).hasSize(MANY);
        assertThat(bench.ticks.subList(before, bench.ticks.size()))
                .allMatch(tick -> tick.acks().map(Acks::acks).orElse(List.of()).size() <= 16);
    }

    /** It has the signature of another stamp. */
    private Acks forged(int number) {
        Acks other = acks(2, one, ns(20) + number, NO_BOOTS);
        return new Acks(
                other.timeNs(),
                NO_BOOTS,
                List.of(new Acks.Ack(
                        new Claim(LANE, 1, ns(20)), other.acks().getFirst().signature())));
    }

    private void showCertificates(LaneId lane) {
        Stream.iterate(first(lane, Entries.NONE), below -> after(below, Entries.NONE))
                .limit(MANY)
                .forEach(batch -> bench.lanes.onMessage(
                        2,
                        new LaneMessage.Certified(
                                AUCTION, certificate(batch, batch.header().number()), false)));
    }

    private List<Integer> numbersShown(LaneId lane) {
        bench.host.sent.clear();
        bench.lanes.onMessage(3, new LaneMessage.AskCertificates(AUCTION, List.of(new LaneMessage.Height(lane, 1))));
        return bench.host.take(LaneMessage.Certified.class).stream()
                .flatMap(message -> message.bundle().certificates(CLUSTER).stream())
                .map(BatchCertificate::number)
                .toList();
    }
}
