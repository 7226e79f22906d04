package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.earlyCertificates;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.firstAimedAt;
import static gavel.core.bidding.Batches.lane;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.tip;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.bidding.Bench;
import gavel.core.close.Closing;
import gavel.core.host.Threshold;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.core.repair.Inheritance;
import gavel.protocol.Roster;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A liar keeps genuine certificates of old batches, and shows them when they cost most. */
class HoardedCertificatesTest {
    private static final int IN_A_MESSAGE = Threshold.CERTIFICATES_IN_A_MESSAGE.standard();

    private final Bench bench = new Bench();

    @Test
    void theyCannotSwellAnOwnersReportOrKeepAnotherPeerFromItsRecord() {
        for (int bid = 0; bid < 2 * ShardLimits.CLAIMS_PER_OWNER; bid++) {
            bench.send(1, bid(0));
            bench.runWithPeers(60);
        }
        List<Batch> own = bench.ownBatches().stream()
                .filter(batch -> batch.header().count() > 0)
                .toList();
        assertThat(own).hasSizeGreaterThan(ShardLimits.CLAIMS_PER_OWNER);
        bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(own), true));
        bench.lanes.onMessage(3, new LaneMessage.Certified(AUCTION, certificate(own.getLast(), 999), true));
        bench.runUntil(CLOSE_MS + 200);

        assertThat(bench.host
                        .take(CloseMessage.Sealed.class)
                        .getFirst()
                        .report()
                        .claims()
                        .claims())
                .hasSizeLessThan(ShardLimits.CLAIMS_PER_OWNER / 2)
                .contains(new Claim(new LaneId(1, 1), own.getLast().header().number(), ns(999)));
    }

    @Test
    void noQuestionIsAnsweredWithAllOfThemAtOnce() {
        bench.runUntil(CLOSE_MS + 10);
        List<Batch> lane = lane(LANE, 3 * IN_A_MESSAGE);
        lane.stream()
                .gather(Gatherers.windowFixed(IN_A_MESSAGE))
                .forEach(some ->
                        bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(some), false)));

        assertThat(askFrom(1))
                .hasSize(IN_A_MESSAGE + 1)
                .startsWith(new Stamp(1, ns(1)))
                .endsWith(new Stamp(lane.size(), ns(lane.size())));
    }

    @Test
    void moreThanAnHonestPeerSendsAtOnceAreNotRead() {
        bench.hear(2, new LaneMessage.Certified(AUCTION, earlyCertificates(lane(LANE, IN_A_MESSAGE + 1)), false));
        assertThat(askFrom(1)).isEmpty();
    }

    /** So does a validator that sealed hours early, while its peers go on bidding. */
    @Test
    void aSealedValidatorGoesOnForgettingThemInMemoryAndOnDisk() {
        bench.runUntil(CLOSE_MS + 10);
        bench.hear(2, new LaneMessage.Certified(AUCTION, earlyCertificates(lane(LANE, 4 * Lane.WINDOW)), false));
        bench.run(200);

        assertThat(askFrom(1)).hasSizeLessThanOrEqualTo(Lane.WINDOW);
        assertThat(new LaneStore(bench.host, AUCTION).pages())
                .flatMap(page -> page.certificates().quorums())
                .hasSizeBetween(1, Lane.WINDOW);
    }

    @Test
    void thoseBehindItsReportAreStillShown() {
        Batch one = firstAimedAt(20, bid(1));
        bench.propose(one);
        assertThat(bench.certify(one, 5)).contains("ack 2.1#1 at 20");
        bench.runUntil(CLOSE_MS + 200);
        Batch top = recording(one, 5);
        for (int more = 0; more < 10; more++, top = after(top, Entries.NONE)) {
            bench.propose(top);
            bench.certify(top, 100 + more);
        }

        assertThat(askFrom(1)).startsWith(new Stamp(1, ns(5)));
    }

    @Test
    void soAreThoseBehindItsCut() {
        List<Batch> lane = lane(LANE, 2 * Lane.WINDOW);
        bench.runUntil(CLOSE_MS + 200);
        bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(lane), false));
        bench.report(2, cut(tip(lane.get(2), 3)));
        bench.report(3, cut());
        bench.report(4, cut());
        bench.run(500);
        assertThat(bench.host.take(CloseMessage.ProposeCut.class)).isNotEmpty();

        assertThat(askFrom(1)).startsWith(new Stamp(3, ns(3)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void thoseBehindALargeReportAreNotKeptAndItIsCoveredOnlyOnAnHonestValidatorsWord(boolean isSignedFor) {
        List<Batch> lane = lane(LANE, IN_A_MESSAGE);
        bench.runUntil(CLOSE_MS + 200);
        bench.report(
                2,
                new Cut(lane.stream()
                        .map(batch -> tip(batch, batch.header().number()))
                        .toList()));
        bench.report(3, cut(tip(first(new LaneId(3, 1), Entries.NONE), 1)));
        bench.report(4, cut(tip(first(new LaneId(4, 1), Entries.NONE), 1)));
        bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(lane), false));
        bench.run(500);
        for (int peer : List.of(3, 4)) {
            bench.hear(
                    peer,
                    new LaneMessage.Certified(
                            AUCTION, certificate(first(new LaneId(peer, 1), Entries.NONE), 1), false));
        }
        bench.report(1, cut());
        bench.run(1_000);

        assertThat(bench.host.take(CloseMessage.ProposeCut.class))
                .isNotEmpty()
                .allMatch(it -> it.backed().isEmpty());
        bench.backReports(isSignedFor ? new int[] {2, 3} : new int[] {2, 2});
        bench.run(1_000);

        Cut latest = bench.host.take(CloseMessage.ProposeCut.class).getLast().cut();
        assertThat(latest.covers(cut(tip(lane.getFirst(), 1)))).isEqualTo(isSignedFor);
        assertThat(askFrom(1)).hasSizeLessThanOrEqualTo(Lane.WINDOW);
    }

    @Test
    void anOwnerWithManyClaimsOnItsDeadLanesTakesNoMoreEntries() {
        Replica replica = new Replica(bench.self, AUCTION, bench.heap);
        Proposer proposer = new Proposer(bench.self, replica);
        for (int number = 1; number <= ShardLimits.OWN_CLAIMS; number++) {
            assertThat(proposer.roomLeft()).isPositive();
            replica.claim(new Claim(new LaneId(1, 7), number, ns(number)));
        }
        assertThat(proposer.roomLeft()).isZero();
    }

    @Test
    void theFullestHonestReportOfTheLargestClusterIsTakenAndOneCutCoversAllSuch() {
        TestCluster largest = TestCluster.of(Roster.MAX_VALIDATORS, 21, 1);
        int points = Roster.MAX_VALIDATORS * (2 * ShardLimits.LANES_PER_OWNER + ShardLimits.INHERITED_CLAIMS_PER_OWNER)
                + ShardLimits.OWN_CLAIMS;
        Cut claims = new Cut(IntStream.rangeClosed(1, points)
                .mapToObj(number -> new Tip(LANE, number, Digest.ZERO, number))
                .toList());
        Closing closing =
                new Closing(largest.self(1, new ManualHost()), AUCTION, bench.auction.listing(), bench.lanes, _ -> {});

        closing.onSealed(2, new Report(claims, largest.vote(2, Report.statement(AUCTION, claims), 0)));
        assertThat(closing.hasSealed(2)).isTrue();
        assertThat(Roster.MAX_VALIDATORS * ShardLimits.pointsInAReport(Roster.MAX_VALIDATORS))
                .isLessThan(Cut.MAX_POINTS);
    }

    @Test
    void aMemoryThatIsTooLargeForOneMessageIsToldAnOwnerAtATime() {
        List<Claim> claims = new ArrayList<>();
        List<Batch> batches = new ArrayList<>();
        for (int owner = 1; owner <= CLUSTER.size(); owner++) {
            for (int boot = 1; boot <= 2; boot++) {
                batches.addAll(lane(new LaneId(owner, boot), ShardLimits.CLAIMS_PER_OWNER));
            }
        }
        batches.forEach(batch -> claims.add(
                new Claim(batch.id().lane(), batch.id().number(), ns(batch.id().number()))));
        Inheritance inheritance = bench.restarted(
                        Map.of(2, new LaneMemory(earlyCertificates(batches), claims, List.of(), 0)))
                .lanes
                .inheritance();

        List<Claim> told = new ArrayList<>();
        for (int first = 1; first <= CLUSTER.size(); first = inheritance.lastOwnerInOneMessage(first) + 1) {
            LaneMemory part = inheritance.memory(first, inheritance.lastOwnerInOneMessage(first));
            assertThat(part.certificates().quorums()).hasSizeLessThanOrEqualTo(IN_A_MESSAGE);
            told.addAll(part.claims());
        }
        assertThat(told).hasSizeGreaterThan(IN_A_MESSAGE).isEqualTo(claims);
    }

    private List<Stamp> askFrom(int number) {
        bench.host.sent.clear();
        bench.lanes.onMessage(
                3, new LaneMessage.AskCertificates(AUCTION, List.of(new LaneMessage.Height(LANE, number))));
        List<LaneMessage.Certified> messages = bench.host.take(LaneMessage.Certified.class);
        assertThat(messages).allMatch(message -> message.bundle().quorums().size() <= IN_A_MESSAGE);
        return messages.stream()
                .flatMap(message -> message.bundle().certificates(CLUSTER).stream())
                .map(certificate -> new Stamp(certificate.number(), certificate.stampNs()))
                .toList();
    }
}
