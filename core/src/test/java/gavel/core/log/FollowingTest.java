package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.protocol.Money;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.Block;
import gavel.protocol.log.Body;
import gavel.protocol.log.Commit;
import gavel.protocol.log.History;
import gavel.protocol.log.OrderReply;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Other shards, catching up, snapshots, what readers can verify, and the handover. */
class FollowingTest {
    private Market market = new Market(TestCluster.of(5, 4, 1));
    private LogNet net = new LogNet(market.keys);

    @Test
    void otherShardsFollowWhenEachHasLostDifferentProcesses() {
        use(new Market(TestCluster.of(21, 14, 3)));
        IntStream.rangeClosed(1, 21).forEach(validator -> net.kill(validator, (validator + 20) / 7 % 3));
        net.runMs(1500);
        net.node(21, 0).log().submit(market.order(market.list("day")));
        assertThat(net.msUntilHeight(1)).isLessThan(10);
        net.node(1, 2).log().submit(market.close("day", 2));
        net.msUntilHeight(2);
    }

    @Test
    void aProcessSendsABlockToSixShardsAtMost() {
        use(new Market(TestCluster.of(3, 2, 20)));
        net.traffic.clear();
        order(market.list("day"));
        assertThat(net.traffic)
                .filteredOn(packet -> packet.message() instanceof LogMessage.Blocks
                        && packet.from().equals(new Peer(1, 0)))
                .hasSize(6);
    }

    @Test
    void aProcessThatItsParentFeedsDoesNotFetchTheNextBlockAtAPeersWord() {
        use(new Market(TestCluster.of(3, 2, 2)));
        order(market.list("day"));
        Peer fed = new Peer(1, 1);
        net.runMs(1000);
        net.traffic.clear();
        // Its parent's copy has not come yet when a peer tells of the block.
        net.lose = packet -> packet.to().equals(fed) && packet.message() instanceof LogMessage.Blocks;
        net.log(1).submit(market.order(Market.enrol("alice", 1)));
        net.runMs(20);
        assertThat(net.traffic)
                .anyMatch(packet -> packet.to().equals(fed)
                        && packet.message() instanceof LogMessage.Status status
                        && status.height() == 2)
                .noneMatch(packet -> packet.message() instanceof LogMessage.FetchBlocks);
        net.lose = _ -> false;
        assertThat(net.msUntilHeight(2)).isLessThan(110);
    }

    @Test
    void aShardFollowsThoughTheOneAboveItIsDown() {
        use(new Market(TestCluster.of(3, 2, 8)));
        IntStream.rangeClosed(1, 3).forEach(validator -> net.kill(validator, 1));
        net.log(1).submit(market.order(market.list("day")));
        assertThat(net.msUntilHeight(1)).isLessThan(1200);
    }

    @Test
    void betweenShardsAProcessTalksOnlyToItsOwnValidator() {
        use(new Market(TestCluster.of(5, 4, 3)));
        order(market.list("day"));
        for (int shard = 0; shard < 3; shard++) {
            net.node(4, shard).log().submit(market.close("day", shard));
        }
        net.runMs(2000);
        assertThat(net.logs()).allMatch(log -> auction(log, "day").closeEntry().isPresent());
        assertThat(net.traffic)
                .filteredOn(packet -> packet.from().shard() != packet.to().shard())
                .allMatch(packet -> packet.from().validator() == packet.to().validator());
        net.traffic.clear();
        net.runMs(3000);
        assertThat(net.traffic).isEmpty();
    }

    @Test
    void aValidatorThatWasDownCatchesUpInPages() {
        net.kill(5, 0);
        IntStream.range(0, 150).forEach(i -> order(Market.enrol("trader-" + i, i)));
        net.traffic.clear();
        net.start(5);
        assertThat(net.log(5).caughtUp()).isFalse();
        assertThat(net.msUntil(net.log(5)::caughtUp)).isLessThan(20);
        assertThat(pagesSent()).extracting(page -> page.blocks().size()).containsExactly(64, 64, 22);
    }

    @Test
    void aForgedBlockIsNotApplied() {
        net.lose = packet -> packet.to().validator() == 5;
        net.log(1).submit(market.order(Market.enrol("alice", 1)));
        net.runMs(10);
        Block real = net.log(1).archive().block(1).orElseThrow();
        Body other = new Body(List.of(market.order(Market.enrol("mallory", 2))));
        net.log(5).onMessage(new Peer(1, 0), new LogMessage.Blocks(List.of(new Block(real.commit(), other))));
        net.runMs(10);
        assertThat(net.log(5).ledger().height()).isZero();
    }

    @Test
    void aRestartReplaysOnlyTheLastAuction() {
        days(10);
        net.kill(5, 0);
        net.start(5);
        assertThat(net.log(5).archive().base()).isEqualTo(net.log(5).ledger().height() - 3);
        assertThat(Wire.encode(net.log(5).ledger().snapshot()))
                .isEqualTo(Wire.encode(net.log(1).ledger().snapshot()));
        assertThat(net.log(5).ledger().lastSettled().orElseThrow().id()).isEqualTo(market.id("day-9"));
    }

    @Test
    void anEmptyDiskJoinsFromASnapshotAndStillProvesAnOldListing() {
        order(market.list("long", 2));
        days(10);
        net.kill(5, 0);
        net.wipe(5);
        net.traffic.clear();
        net.start(5);
        assertThat(net.msUntil(net.log(5)::caughtUp)).isLessThan(50);
        assertThat(pagesSent()).flatExtracting(LogMessage.Blocks::blocks).hasSize(3);
        assertThat(Wire.encode(net.log(5).ledger().snapshot()))
                .isEqualTo(Wire.encode(net.log(1).ledger().snapshot()));
        net.runMs(3000);
        assertThat(net.log(5).archive().listing(market.id("long"))).isPresent();
        Commit listed = net.log(5)
                .archive()
                .commit(auction(net.log(5), "long").listedAt())
                .orElseThrow();
        assertThat(listed.provesListed(market.cluster, market.id("long"))).isTrue();
    }

    @Test
    void aChangedSnapshotPageIsFetchedAgain() {
        days(2);
        net.kill(5, 0);
        net.wipe(5);
        net.lose = packet -> packet.message() instanceof LogMessage.SnapshotPage;
        net.start(5);
        net.runMs(100);
        long base = net.log(1).archive().base();
        byte[] page = net.log(1).archive().page(base, 0).orElseThrow();
        page[page.length / 2] ^= 1;
        net.log(5).onMessage(new Peer(1, 0), new LogMessage.SnapshotPage(base, 0, page));
        net.runMs(100);
        assertThat(net.log(5).ledger().height()).isZero();
        net.lose = _ -> false;
        net.msUntil(net.log(5)::caughtUp);
    }

    @Test
    void aShardWithNoLogAsksAgainForAPageThatOnlyTheFirstShardHas() {
        market = new Market(TestCluster.of(5, 4, 2));
        net = new LogNet(market.keys, packet -> packet.to().shard() == 1);
        order(Market.enrol("alice", 1));
        for (String day : List.of("one", "two", "three")) {
            order(market.list(day));
            for (Command step : List.of(market.close(day, 0), market.close(day, 1), market.settle(day, "alice", 0))) {
                net.log(1).submit(step);
                net.runMs(500);
            }
        }
        net.lose = packet -> packet.message() instanceof LogMessage.SnapshotPage;
        net.runMs(10_000);
        assertThat(net.node(1, 1).log().ledger().height()).isZero();
        net.lose = _ -> false;
        assertThat(net.msUntilHeight(net.log(1).ledger().height())).isLessThan(5_000);
    }

    @Test
    void anAuditorGetsTheFundsThatAnAuctionWasJudgedAgainst() {
        days(3);
        History history = net.log(2)
                .archive()
                .history(net.log(2).ledger().ended(market.id("day-2")).orElseThrow())
                .orElseThrow();
        Ledger ledger = Wire.decode(History.class, Wire.encode(history)).replay(market.cluster);
        assertThat(ledger.lastSettled().orElseThrow().bidders().fundsCents(0)).isEqualTo(980);
        assertThat(ledger.account("alice").orElseThrow().charged()).isEqualTo(new Money(30));

        History shorter =
                new History(history.base(), history.pages(), history.blocks().subList(1, 3));
        assertThatThrownBy(() -> shorter.replay(market.cluster)).hasMessageContaining("does not follow");
        history.pages().getFirst()[40] ^= 1;
        assertThatThrownBy(() -> history.replay(market.cluster)).hasMessageContaining("page 0");
    }

    @Test
    void oneValidatorsReplyProvesACancellationOrARefusal() {
        order(market.list("day"));
        Commit cancelled =
                order(new Instruction.Cancel(market.id("day"), "storm")).proof().orElseThrow();
        assertThat(cancelled.cancellation(market.cluster, market.id("day"))).contains("storm");
        assertThat(cancelled.cancellation(market.cluster, market.id("other"))).isEmpty();
        assertThat(cancelled.cancellation(market.next(1).cluster, market.id("day")))
                .isEmpty();

        Order again = market.order(market.list("day"));
        Commit refused = reply(again).proof().orElseThrow();
        assertThat(refused.provesListed(market.cluster, market.id("day"))).isFalse();
        assertThat(refused.outcome(market.cluster, again)).contains(new Outcome.Refused(Refusal.AUCTION_ENDED, "day"));
        assertThat(reply(again).proof()).contains(refused);
    }

    @Test
    void anOrderForAnotherClusterNeverReachesTheLog() {
        Order order = market.next(1).order(Market.enrol("alice", 1));
        assertThat(Verified.check(market.cluster, order)).isEmpty();
        net.log(1).submit(order);
        net.runMs(2_000);
        assertThat(net.log(1).ledger().height()).isZero();
    }

    @Test
    void theNextEpochStartsFromTheBalancesThatTheLastOneCertified() {
        days(2);
        Market old = market;
        Market next = old.next(2);
        order(old.list("last"));
        assertThat(refusal(Instruction.HandOver.to(next.cluster))).isEqualTo(Refusal.UNSETTLED_AUCTION);
        order(new Instruction.Cancel(old.id("last"), "moving"));
        long height = order(Instruction.HandOver.to(next.cluster))
                .proof()
                .orElseThrow()
                .height();
        assertThat(refusal(Market.credit("late", "alice", 1))).isEqualTo(Refusal.HANDED_OVER);
        net.runMs(10);
        LogArchive archive = net.log(3).archive();
        CertifiedCheckpoint last = archive.checkpoint(height).orElseThrow();
        var pages = Instruction.Inherit.from(
                old.cluster, last, archive.paged(height).orElseThrow().pages());
        Account before = net.log(1).ledger().account("alice").orElseThrow();

        use(old.next(3));
        assertThat(refusal(pages.getFirst())).isEqualTo(Refusal.BAD_INHERITANCE);

        use(next);
        assertThat(refusal(Market.enrol("bob", 2))).isEqualTo(Refusal.NOT_INHERITED);
        pages.forEach(this::order);
        assertThat(net.node(4, 1).log().ledger().account("alice")).contains(before);
        assertThat(order(pages.getFirst()).outcome()).isEqualTo(new Outcome.Repeated());
        assertThat(order(Market.credit("funds", "alice", 1000)).outcome()).isEqualTo(new Outcome.Repeated());
    }

    private void use(Market other) {
        market = other;
        net = new LogNet(other.keys);
    }

    private void days(int count) {
        order(Market.enrol("alice", 1));
        order(Market.credit("funds", "alice", 1000));
        for (int day = 0; day < count; day++) {
            order(market.list("day-" + day));
            for (Command command : List.of(market.close("day-" + day, 0), market.settle("day-" + day, "alice", 10))) {
                net.log(1).submit(command);
                net.runMs(10);
            }
        }
    }

    private OrderReply order(Instruction instruction) {
        return reply(market.order(instruction));
    }

    private OrderReply reply(Order order) {
        List<OrderReply> replies = new ArrayList<>();
        net.log(1).order(market.keys.verified(order), replies::add);
        net.msUntil(() -> !replies.isEmpty());
        net.runMs(3);
        return replies.getFirst();
    }

    private Refusal refusal(Instruction instruction) {
        return ((Outcome.Refused) order(instruction).outcome()).refusal();
    }

    private Auction auction(ControlLog log, String name) {
        return log.ledger().auction(market.id(name)).orElseThrow();
    }

    private List<LogMessage.Blocks> pagesSent() {
        return net.traffic.stream()
                .map(LogNet.Packet::message)
                .filter(LogMessage.Blocks.class::isInstance)
                .map(LogMessage.Blocks.class::cast)
                .toList();
    }
}
