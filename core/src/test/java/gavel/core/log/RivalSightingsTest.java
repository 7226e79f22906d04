package gavel.core.log;

import static gavel.core.log.Market.key;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.KeyStatus;
import gavel.protocol.ledger.Order;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two orders on one matter in an outage that lasts past the close, among 7 validators of which 5 make a quorum and 3 a proof. */
class RivalSightingsTest {
    private static final long CLOSE_NS = 1_000_000;
    private static final long HEIGHT = 2;

    private final Market market = new Market(TestCluster.of(7, 5, 1));
    private final LogNet net = new LogNet(market.keys);

    @BeforeEach
    void list() {
        int height = 0;
        for (Instruction instruction : List.of(Market.enrol("alice", 1), market.listMegawatts("day", CLOSE_NS))) {
            net.log(1).submit(market.order(instruction));
            net.msUntilHeight(++height);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAmendmentWithAProofOutlastsALaterOneWithout(boolean holdersRestart) {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        hold(amend(1, 50), 5, 6, 7);
        net.runMs(2_000);
        net.lose = _ -> true;
        hold(amend(2, 40), 7);
        net.runMs(11_000);
        net.lose = _ -> false;
        net.runMs(10_000);
        if (holdersRestart) {
            IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
            net.start(5, 6, 7);
        }
        net.start(1, 2);
        assertThat(onceCut().offeredMw(0)).isEqualTo(50);
    }

    @Test
    void soDoesOneWhoseHoldersWereApart() {
        net.lose = _ -> true;
        hold(amend(1, 50), 3, 4, 5, 6, 7);
        hold(amend(2, 40), 3, 4);
        net.runMs(11_000);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.lose = _ -> false;
        assertThat(onceCut().offeredMw(0)).isEqualTo(50);
    }

    @Test
    void ofManyWithAProofOnlyTheLastGoesBeforeTheCut() {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        IntStream.range(1, 40).forEach(mw -> hold(amend(mw, mw), 5, 6, 7));
        net.runMs(11_000);
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 5, 6, 7);
        assertThat(onceCut().offeredMw(0)).isEqualTo(39);
        assertThat(net.log(5).ledger().height()).isEqualTo(HEIGHT + 2);
    }

    @Test
    void thoseThatWereReplacedLeaveRoomForAnotherLots() {
        net.lose = _ -> true;
        IntStream.rangeClosed(1, 256).forEach(mw -> hold(amend(mw, mw), 1));
        hold(signed(300, new Instruction.Amend(market.id("day"), List.of(new Capacity.Level(1, 5)))), 1);
    }

    @Test
    @ExpectedToFail(
            value = "a holder of an earlier attempt says that it holds the next, but signs no sighting of it",
            withExceptions = AssertionError.class)
    void aSuspensionThatWasSignedAgainCountsIfAQuorumHoldsIt() {
        Instruction suspend = new Instruction.Suspend("alice", true);
        net.lose = _ -> true;
        hold(signed(1, suspend), 3, 4);
        hold(signed(2, suspend), 3, 4, 5, 6, 7);
        net.runMs(11_000);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.lose = _ -> false;
        assertThat(onceCut().bidders().status(key(1))).isEqualTo(KeyStatus.SUSPENDED);
    }

    /** The true proof that follows shows whether that peer is still heard. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatRepeatsItsOwnSightingGetsNoMoreChecks(boolean repeats) {
        Order order = amend(1, 50);
        net.runMs(11_000);
        if (repeats) {
            show(amend(2, 40), 7, 7, 7);
        }
        show(order, 5, 6, 7);
        net.log(7).submit(order);
        net.runMs(1000);
        assertThat(onceCut().offeredMw(0)).isEqualTo(repeats ? 100 : 50);
    }

    private void show(Order order, int... witnesses) {
        Digest signed = new Domain("order-sighting").hash(market.cluster.id(), order.subject(), 0L);
        var seen = new LogMessage.Seen(
                order.subject(),
                IntStream.of(witnesses)
                        .mapToObj(it -> new LogMessage.Sighting(
                                it, 0, market.keys.identity(it).sign(signed)))
                        .toList());
        net.logs().forEach(log -> log.onMessage(new Peer(7, 0), new LogMessage.Sighted(List.of(seen), true)));
        net.runMs(100);
    }

    private Order amend(long issuedNs, int mw) {
        return signed(issuedNs, new Instruction.Amend(market.id("day"), List.of(new Capacity.Level(0, mw))));
    }

    private Order signed(long issuedNs, Instruction instruction) {
        return Order.sign(market.cluster, market.keys.exchange(), issuedNs, new Order.AtLeast(HEIGHT, instruction));
    }

    private void hold(Order order, int... validators) {
        List<Boolean> replies = new ArrayList<>();
        IntStream.of(validators)
                .forEach(validator -> net.log(validator).hold(market.keys.verified(order), replies::add));
        net.msUntil(() -> replies.size() == validators.length);
        if (replies.contains(false)) {
            throw new IllegalStateException("not all hold it: " + replies);
        }
    }

    private Auction onceCut() {
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntil(() -> day().cut(0).isPresent());
        return day();
    }

    private Auction day() {
        return net.log(5).ledger().auction(market.id("day")).orElseThrow();
    }
}
