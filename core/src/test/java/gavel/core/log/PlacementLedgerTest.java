package gavel.core.log;

import static gavel.core.log.Market.enrol;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Move;
import gavel.protocol.Moves;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Own;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementLedgerTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 2);

    private final Market market = new Market(KEYS);
    private final Ledger ledger = new Ledger(KEYS.cluster());
    private final int home = KEYS.cluster().shardOf("alice");

    @BeforeEach
    void enrolAlice() {
        order(enrol("alice", 1));
    }

    @Test
    void anAuctionKeepsThePlacementThatItWasListedUnder() {
        Auction before = list("before");
        order(new Instruction.Cancel(before.id(), "Growing"));
        assertThat(order(place(3, Map.of("alice", 2)))).isEqualTo(new Outcome.Applied());
        Auction after = list("after");

        assertThat(before.bidders().shard(0)).isEqualTo(home);
        assertThat(after.bidders().shard(0)).isEqualTo(2);
        assertThat(ledger.accountsOf(home, 0)).isEmpty();
        assertThat(ledger.accountsOf(2, 0)).containsExactly(0);
        assertThat(AuctionInfo.of(ledger, before.id()).placement()).isEmpty();
        assertThat(AuctionInfo.of(ledger, after.id()).placement())
                .contains(KEYS.cluster().idOf(after.cluster().placement()));
        assertThat(ledger.placements().involves(2, before.id())).isFalse();

        apply(market.close("after", 0), market.close("after", 1));
        assertThat(after.stage()).isEqualTo(Stage.OPEN);
        apply(market.close("after", 2));
        assertThat(after.stage()).isEqualTo(Stage.CLOSED);
    }

    @Test
    void nothingMovesWhileAnAuctionIsUnsettled() {
        list("day");
        Outcome refused = new Outcome.Refused(Refusal.BETWEEN_AUCTIONS, "day");
        assertThat(order(place(2, Map.of("alice", 1 - home)))).isEqualTo(refused);
        apply(market.close("day", 0), market.close("day", 1));
        assertThat(order(place(2, Map.of("alice", 1 - home)))).isEqualTo(refused);
        assertThat(ledger.accountsOf(home, 0)).containsExactly(0);
    }

    @Test
    void aPlacementActsOnceAndOnlyOnTheOneBeforeIt() {
        Instruction.Place rival = place(2, Map.of("alice", 0));
        Instruction.Place grown = place(3, Map.of());
        order(grown);
        assertThat(order(grown)).isEqualTo(new Outcome.Repeated());
        Outcome bad = new Outcome.Refused(Refusal.BAD_PLACEMENT, "");
        assertThat(order(rival)).isEqualTo(bad);
        List<Placement.Added> moved = List.of(new Placement.Added(2, 1, endpoints(77)));
        assertThat(order(new Instruction.Place(new Placement(2, 3, 0, moved, List.of()))))
                .isEqualTo(bad);
        assertThat(order(new Instruction.Place(
                        new Placement(2, 4, 0, grown.placement().added(), List.of()))))
                .isEqualTo(bad);
    }

    @Test
    void noShardGoesWithAnAuctionThatCameAfterTheConsent() {
        Instruction.Place shrunk = place(1, Map.of());
        Instruction.Place pinned = place(2, Map.of("alice", 1));
        settle("day");
        assertThat(order(shrunk)).isEqualTo(new Outcome.Refused(Refusal.UNARCHIVED, ""));
        assertThat(order(pinned)).isEqualTo(new Outcome.Applied());
        assertThat(order(place(1, Map.of()))).isEqualTo(new Outcome.Applied());
    }

    @Test
    void aCheckpointHasEveryPlacementAndAllowancesFollowTheirAccounts() {
        order(new Instruction.Allow(List.of(new Instruction.Allowance("alice", 7))));
        settle("first");
        order(place(1, Map.of()));
        order(place(2, Map.of("alice", 1 - home)));
        settle("second");
        Ledger restored = new Ledger(KEYS.cluster());
        restored.restore(Snapshot.of(ledger.snapshot().pages()));

        assertThat(restored.snapshot().pages())
                .containsExactlyElementsOf(ledger.snapshot().pages());
        assertThat(restored.placements().of(market.id("first")).shardOf("alice"))
                .isEqualTo(home);
        assertThat(restored.placements().involves(1, market.id("first"))).isFalse();
        assertThat(restored.placements().involves(1, market.id("second"))).isTrue();
        for (Ledger each : List.of(ledger, restored)) {
            each.apply(List.of(market.order(market.list("third"))));
            var bidders = each.auction(market.id("third")).orElseThrow().bidders();
            assertThat(bidders.shard(0)).isEqualTo(1 - home);
            assertThat(bidders.allowances().total(1 - home).bids()).isEqualTo(7);
        }
    }

    @Test
    void aRollDoesNotShowAnEmptyPastToAnAccountThatHasMovedIn() {
        settle("before");
        order(place(2, Map.of("alice", 1 - home)));
        list("after");
        var both = List.of(market.id("after"), market.id("before"));
        assertThat(Own.of(home, ledger, both, Market.key(1))).isEmpty();
        assertThat(Own.of(1 - home, ledger, both, Market.key(1)).orElseThrow().holdings())
                .extracting(it -> it.cursor().auction())
                .containsExactly(market.id("after"));
    }

    @Test
    void aMoveInAShardThatWasTakenAwayDoesNotOutliveIt() {
        Moves moves = new Moves(KEYS.cluster());
        Move old = Move.sign(KEYS.cluster(), 1, 1, 5, Address.of(endpoints(50).getFirst()), KEYS.identity(1));
        assertThat(moves.learn(List.of(old))).hasSize(1);
        order(place(1, Map.of()));
        order(place(2, Map.of()));
        Cluster anew = ledger.placements().present();
        moves.learn(anew.placement());

        assertThat(moves.learn(List.of(old))).isEmpty();
        assertThat(moves.endpoint(1, 1)).isEqualTo(endpoints(2).getFirst());
        assertThat(moves.learn(List.of(Move.sign(anew, 1, 1, 1, old.address(), KEYS.identity(1)))))
                .hasSize(1);
    }

    @Test
    void aPlacementWaitsUntilAQuorumConsentsAndHoldsUpNoOtherOrder() {
        Market seven = new Market(TestCluster.of(7, 5, 1));
        LogNet net = new LogNet(seven.keys);
        IntStream.rangeClosed(1, 7).forEach(it -> net.node(it, 0).host().acceptsSuccessors = it <= 4);
        Placement next = seven.cluster.placement().next(1, 0, List.of(), Map.of("alice", 0));
        for (Instruction instruction : List.of(new Instruction.Place(next), enrol("alice", 1))) {
            Order order = seven.order(instruction);
            net.logs().forEach(log -> log.order(seven.keys.verified(order), _ -> {}));
            net.runMs(5000);
        }
        assertThat(net.logs()).allSatisfy(log -> {
            assertThat(log.ledger().account("alice")).isPresent();
            assertThat(log.ledger().placements().present().placementId()).isEmpty();
        });

        net.node(5, 0).host().acceptsSuccessors = true;
        net.msUntilHeight(2);
        assertThat(net.logs())
                .allSatisfy(
                        log -> assertThat(log.ledger().placements().present().placement())
                                .isEqualTo(next));
    }

    private Instruction.Place place(int shards, Map<String, Integer> pins) {
        Placement last = ledger.placements().present().placement();
        return new Instruction.Place(last.next(
                shards,
                ledger.endedCount() + ledger.unsettled().size(),
                Collections.nCopies(Math.max(0, shards - last.shards()), endpoints(last.number() + 1)),
                pins));
    }

    private static List<Roster.Endpoint> endpoints(int port) {
        return Collections.nCopies(3, new Roster.Endpoint("added", port, port + 1));
    }

    private Auction list(String name) {
        order(market.list(name));
        return ledger.auction(market.id(name)).orElseThrow();
    }

    private void settle(String name) {
        list(name);
        apply(market.close(name, 0), market.close(name, 1));
        apply(market.settle(name, "alice", 0));
    }

    private void apply(Command... commands) {
        ledger.apply(List.of(commands));
    }

    private Outcome order(Instruction instruction) {
        Order order = market.order(instruction);
        apply(order);
        return ledger.decided(order).orElseThrow().outcome();
    }
}
