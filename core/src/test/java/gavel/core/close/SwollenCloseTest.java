package gavel.core.close;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Agenda;
import gavel.core.NetworkedHost;
import gavel.core.Reachable;
import gavel.core.TestCluster;
import gavel.core.VirtualHost;
import gavel.core.bidding.Lanes;
import gavel.core.host.Self;
import gavel.core.lane.ShardLimits;
import gavel.core.lane.SharedHeap;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.room.Room;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import gavel.protocol.lane.Votes;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The lanes and closes of a bare quorum, on full heaps. The other validators lie. They have left each honest one with claims
 * that rest on certificates which no other has, and they attest nothing.
 */
class SwollenCloseTest {
    private static final int VALIDATORS = 7;
    private static final int QUORUM = 5;
    private static final TestCluster KEYS = TestCluster.of(VALIDATORS, QUORUM, 1);
    private static final Cluster CLUSTER = KEYS.cluster();
    private static final int OLD_BOOT = 9;
    private static final int TIP = 1_000_000;
    private static final int IN_A_LIARS_REPORT = 250;

    private final Agenda agenda = new Agenda();
    private final Random random = new Random(1);
    private final Listing listing =
            new Listing("day", agenda.nowNs() + Duration.ofSeconds(1).toNanos(), List.of(Listing.Lot.named("north")));
    private final Digest id = listing.id(CLUSTER);
    private final Map<Integer, Honest> honest = new TreeMap<>();
    private final List<Claim> promised = new ArrayList<>();
    private final List<CutProof> attested = new ArrayList<>();
    private int hoardedShown;

    private final class Honest implements SharedHeap {
        final Lanes lanes;
        final Closing closing;

        Honest(int number, Auction auction) {
            Self self = KEYS.self(
                    number,
                    new NetworkedHost(
                            agenda,
                            random,
                            VirtualHost.emptyDisk(),
                            (to, message) -> send(number, to.validator(), message)));
            self.learnBoot(number, 1);
            lanes = new Lanes(self, () -> auction, () -> false, _ -> 0, this, new Room(), () -> {}, this::onCertified);
            closing = new Closing(self, id, listing, lanes, attested::add);
            lanes.inheritance().inherit(Map.of(1, mostClaims(number)));
            self.activate();
            self.repeat(Duration.ofMillis(100), () -> {
                closing.tick();
                lanes.round();
                return true;
            });
        }

        void hear(int sender, BiddingMessage message) {
            if (!(message instanceof LaneMessage.Fetch) && lanes.affords(sender, message)) {
                switch (message) {
                    case LaneMessage it -> lanes.onMessage(sender, it);
                    case CloseMessage it -> closing.onMessage(sender, it);
                }
            }
        }

        private void onCertified() {
            closing.onCertified();
        }

        @Override
        public int takenElsewhere(int owner) {
            return 0;
        }

        @Override
        public boolean isExhausted() {
            return false;
        }
    }

    @Test
    void theCutComesInSecondsAndInLittleMemoryThoughLiarsKeepChangingLargeReports() {
        Ledger ledger = new Ledger(CLUSTER);
        var terms = new Instruction.ListAuction(listing, new Sealer(CLUSTER, id).reserves(List.of(Money.ZERO), random));
        ledger.apply(List.of(Order.sign(CLUSTER, KEYS.exchange(), 1, terms)));
        IntStream.rangeClosed(1, QUORUM)
                .forEach(number ->
                        honest.put(number, new Honest(number, ledger.auction(id).orElseThrow())));
        agenda.runFor(Duration.ofSeconds(1));

        // Half of the 30 s are for the opening.
        for (int second = 0; second < 15 && attested.isEmpty(); second++) {
            for (int liar = QUORUM + 1; liar <= VALIDATORS; liar++) {
                for (int victim : honest.keySet()) {
                    showANewReport(liar, victim);
                }
            }
            agenda.runUntil(Duration.ofSeconds(1), () -> !attested.isEmpty());
            // Its own claims', as many for the others' reports, and an answer from each peer that has yet to be pruned.
            assertThat(Reachable.from(BatchCertificate.class, honest.get(1).closing)
                            .size())
                    .isLessThan(VALIDATORS * (2 * ShardLimits.INHERITED_CLAIMS_PER_OWNER + 256));
        }

        assertThat(attested).isNotEmpty();
        Cut cut = attested.getFirst().cut();
        assertThat(promised).hasSize(QUORUM * VALIDATORS * ShardLimits.INHERITED_CLAIMS_PER_OWNER);
        assertThat(cut.covers(Cut.of(cut.tips(), promised))).isTrue();
    }

    private LaneMemory mostClaims(int validator) {
        List<BatchCertificate> certificates = new ArrayList<>();
        List<Claim> claims = new ArrayList<>();
        for (int owner = 1; owner <= VALIDATORS; owner++) {
            LaneId lane = new LaneId(owner, OLD_BOOT);
            for (int claim = 0; claim < ShardLimits.INHERITED_CLAIMS_PER_OWNER; claim++) {
                int number = claim * QUORUM + validator;
                certificates.add(certificate(lane, number));
                claims.add(new Claim(lane, number, number));
            }
            certificates.add(certificate(lane, TIP));
        }
        promised.addAll(claims);
        return new LaneMemory(CertificateBundle.of(certificates, List.of()), claims, List.of(), 0);
    }

    /** No other honest validator hears of these batches. */
    private void showANewReport(int liar, int victim) {
        List<BatchCertificate> certificates = IntStream.range(0, IN_A_LIARS_REPORT)
                .mapToObj(_ -> certificate(new LaneId(liar, OLD_BOOT), 10_000 + hoardedShown++))
                .toList();
        Cut points = new Cut(certificates.stream()
                .map(it -> new Tip(it.batch().lane(), it.number(), it.batch().digest(), it.stampNs()))
                .toList());
        Report report = new Report(points, KEYS.vote(liar, Report.statement(id, points), 0));
        send(liar, victim, new CloseMessage.Sealed(id, report));
        send(liar, victim, new LaneMessage.Certified(id, CertificateBundle.of(certificates, List.of()), false));
    }

    /** It is stamped as many ns as its batch's number. */
    private BatchCertificate certificate(LaneId lane, int number) {
        BatchId batch = new BatchId(lane, number, new Digest(lane.owner(), number, 0, 0));
        Votes.Batches list = new Votes.Batches(List.of(batch));
        return BatchCertificate.of(
                CLUSTER,
                batch,
                IntStream.rangeClosed(1, QUORUM)
                        .mapToObj(voter -> new Votes(list, KEYS.vote(voter, list.statement(id), number)))
                        .toList());
    }

    private void send(int from, int to, Message message) {
        if (honest.containsKey(to) && message instanceof BiddingMessage it) {
            agenda.after(Duration.ofMillis(10), () -> honest.get(to).hear(from, it));
        }
    }
}
