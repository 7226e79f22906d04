package gavel.core.log;

import static gavel.core.log.Market.enrol;
import static gavel.core.log.Market.key;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.KeyStatus;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the ledger makes of suspensions and revocations, in a cluster of two shards. */
class BarsTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 2);
    private static final long NOON = 1_000_000;
    private static final long EVENING = 2_000_000;
    private static final Instruction SUSPEND = new Instruction.Suspend("alice", true);

    private final Market market = new Market(KEYS);
    private Ledger ledger = new Ledger(market.cluster);

    @BeforeEach
    void enrolAlice() {
        give(enrol("alice", 1));
    }

    @Test
    void aRevokedKeyKeepsItsNumberForTheTallyAndItsReplacementWorksAtOnce() {
        Auction day = list("day", NOON);
        assertThat(give(revoke(2))).isEqualTo(barred(false, ids("day"), ids()));
        assertThat(statuses("day")).containsExactly(KeyStatus.REVOKED, KeyStatus.ADMITTED, KeyStatus.UNKNOWN);
        assertThat(Stream.of(1, 2, 3).map(key -> day.bidders().number(key(key))))
                .containsExactly(0, 0, -1);
        assertThat(give(revoke(2))).isEqualTo(barred(true, ids("day"), ids()));
    }

    @Test
    void aRevocationBetweenListingsShowsInTheNextAndInNoLaterOne() {
        list("day", NOON);
        assertThat(postpone(NOON + 1, revoke(2))).isEqualTo(new AuctionKeys(key(2), List.of(key(1)), false));
        assertThat(postpone(NOON + 2).voided()).isEmpty();
    }

    @Test
    void soDoesASuspensionThatWasLiftedThoughItsKeyStillBids() {
        list("day", NOON);
        AuctionKeys keys = postpone(NOON + 1, SUSPEND, new Instruction.Suspend("alice", false));
        assertThat(keys.voided()).singleElement().matches(NoKey::is);
        assertThat(keys.status(key(1))).isEqualTo(KeyStatus.ADMITTED);
        assertThat(postpone(NOON + 2).voided()).isEmpty();
    }

    @Test
    void butNotAPlannedChangeNorABarThatReachedTheCancelledListing() {
        list("day", NOON);
        give(revoke(2));
        assertThat(postpone(NOON + 1, new Instruction.ChangeKey("alice", key(3)))
                        .voided())
                .isEmpty();
    }

    @Test
    void aPlannedChangeVoidsNothingUntilTheOldKeyIsRevokedAfterAll() {
        list("day", NOON);
        give(new Instruction.ChangeKey("alice", key(2)));
        list("night", EVENING);
        assertThat(statuses("day")).containsExactly(KeyStatus.ADMITTED, KeyStatus.UNKNOWN, KeyStatus.UNKNOWN);
        assertThat(ledger.isRevoked(key(1))).isFalse();

        assertThat(give(revoke(2))).isEqualTo(barred(false, ids("day", "night"), ids()));
        assertThat(keys("day")).isEqualTo(new AuctionKeys(key(2), List.of(key(1)), false));
        assertThat(keys("night")).isEqualTo(new AuctionKeys(key(2), List.of(), false));
    }

    @Test
    void aRevocationTakesEveryOlderKeySinceOneFolderHoldsThemAll() {
        list("day", NOON);
        give(new Instruction.ChangeKey("alice", key(2)));
        list("night", EVENING);
        give(revoke(3));
        assertThat(keys("day")).isEqualTo(new AuctionKeys(key(3), List.of(key(1)), false));
        assertThat(keys("night")).isEqualTo(new AuctionKeys(key(3), List.of(key(2)), false));
        assertThat(give(revoke(2))).isEqualTo(new Outcome.Refused(Refusal.KEY_TAKEN, "alice"));
    }

    @Test
    void afterCrossedRevocationsALateOneDoesNotSayThatOldKeysCount() {
        list("day", NOON);
        long height = ledger.height();
        give(revoke(2));
        assertThat(log(Order.sign(
                        market.cluster, market.keys.exchange(), NOON - 1, new Order.AtLeast(height, revoke(3)))))
                .isEqualTo(new Outcome.Crossed());
        ledger.apply(List.of(market.close("day", 0)));

        assertThat(give(revoke(3))).isEqualTo(barred(false, ids("day"), ids()));
        assertThat(statuses("day")).containsExactly(KeyStatus.REVOKED, KeyStatus.REVOKED, KeyStatus.UNKNOWN);
    }

    @Test
    void namingTheStolenKeyItselfIsRefused() {
        assertThat(give(revoke(1))).isEqualTo(new Outcome.Refused(Refusal.NOTHING_TO_REVOKE, "alice"));
    }

    @Test
    void neitherAReadmissionNorANewKeyEndsASuspensionInAnOpenAuction() {
        list("day", NOON);
        give(SUSPEND);
        give(new Instruction.Suspend("alice", false));
        give(revoke(2));
        list("night", EVENING);
        assertThat(statuses("day")).containsExactly(KeyStatus.REVOKED, KeyStatus.SUSPENDED, KeyStatus.UNKNOWN);
        assertThat(statuses("night")).containsExactly(KeyStatus.UNKNOWN, KeyStatus.ADMITTED, KeyStatus.UNKNOWN);
    }

    @Test
    void itMustBeSignedBeforeTheClose() {
        list("day", NOON);
        list("night", EVENING);
        Order late = Order.sign(market.cluster, KEYS.exchange(), NOON, new Order.After(ledger.height(), SUSPEND));
        assertThat(log(late)).isEqualTo(barred(false, ids("night"), ids("day")));
        assertThat(keys("day").suspended()).isFalse();
    }

    @Test
    void oneShardsCutEndsItsTimeForEveryAuctionWithThatCloseWhateverItsDate() {
        list("day", NOON);
        list("twin", NOON);
        list("night", EVENING);
        ledger.apply(List.of(market.close("day", 1)));
        assertThat(give(revoke(2))).isEqualTo(barred(false, ids("night"), ids("day", "twin")));

        ledger.apply(List.of(market.close("day", 0)));
        settleAndRestart("day");
        assertThat(give(SUSPEND)).isEqualTo(barred(false, ids("night"), ids("twin")));
        assertThat(statuses("twin")).containsExactly(KeyStatus.ADMITTED, KeyStatus.UNKNOWN, KeyStatus.UNKNOWN);
    }

    @Test
    void anAuctionOfAnEarlierReleaseKeepsItsRulesAlsoAcrossASnapshot() {
        give(new Instruction.ListAuctionV1(market.list("first", 1)));
        give(new Instruction.ListAuctionV1(market.list("old", NOON)));
        list("new", NOON);
        ledger.apply(List.of(market.close("first", 0), market.close("first", 1)));
        settleAndRestart("first");

        assertThat(ledger.unsettled()).map(Auction::hasLines).containsExactly(false, true);
        assertThat(ledger.hadLines(ledger.ended(0))).isFalse();
        assertThat(give(SUSPEND)).isEqualTo(barred(false, ids("new"), ids("old")));
        assertThat(give(new Instruction.ListAuctionV1(market.list("later", NOON))))
                .isEqualTo(new Outcome.Refused(Refusal.RETIRED, "later"));
    }

    @Test
    void anAuctionThatWasHandedOutFollowsAJumpOverARevocation() {
        list("first", 1);
        list("day", NOON);
        ledger.apply(List.of(market.close("first", 0), market.close("first", 1)));
        settleAndRestart("first");
        Ledger lagging = new Ledger(market.cluster);
        lagging.restore(ledger.snapshot());
        Auction day = lagging.auction(market.id("day")).orElseThrow();

        give(revoke(2));
        list("second", 2);
        ledger.apply(List.of(market.close("second", 0), market.close("second", 1)));
        settleAndRestart("second");
        lagging.restore(ledger.snapshot());
        assertThat(day.bidders().status(key(1))).isEqualTo(KeyStatus.REVOKED);
    }

    @Test
    void aCheckpointBetweenTwoCutsBarsTheSameKeysInOtherShards() {
        list("first", 1);
        list("day", NOON);
        ledger.apply(List.of(market.close("first", 0), market.close("first", 1)));
        ledger.apply(List.of(market.close("day", 0)));
        give(Market.enrol("bob", 2));
        Auction followed = ledger.auction(market.id("day")).orElseThrow();
        settleAndRestart("first");
        Auction restored = ledger.auction(market.id("day")).orElseThrow();

        for (Auction day : List.of(followed, restored)) {
            assertThat(Stream.of(0, 1).filter(shard -> day.barredIn(shard).test(key(1))))
                    .hasSize(1);
            assertThat(Stream.of(0, 1).filter(shard -> day.barredIn(shard).test(key(2))))
                    .isEmpty();
        }
    }

    @Test
    void itIsRememberedAfterTheAuctionAndAfterAHandover() {
        list("day", NOON);
        give(revoke(2));
        ledger.apply(List.of(market.close("day", 0), market.close("day", 1)));
        settleAndRestart("day");
        assertThat(keys("day")).isEqualTo(new AuctionKeys(key(2), List.of(key(1)), false));

        Market next = market.next(1);
        give(Instruction.HandOver.to(next.cluster));
        List<byte[]> pages = ledger.snapshot().pages();
        Checkpoint last = Checkpoint.of(ledger.snapshot(), Digest.ZERO, pages);
        Ledger heir = new Ledger(next.cluster);
        Instruction.Inherit.from(
                        market.cluster, new CertifiedCheckpoint(last, KEYS.certify(last.statement(), 1)), pages)
                .forEach(page -> heir.apply(List.of(next.order(page))));
        assertThat(Stream.of(key(1), key(2)).map(heir::isRevoked)).containsExactly(true, false);
    }

    private static Instruction revoke(int replacement) {
        return new Instruction.Revoke("alice", key(replacement));
    }

    private static Outcome barred(boolean repeated, List<Digest> reached, List<Digest> missed) {
        return new Outcome.Barred(repeated, reached, missed);
    }

    private AuctionKeys postpone(long closeNs, Instruction... between) {
        give(new Instruction.Cancel(market.id("day"), "Storm"));
        Stream.of(between).forEach(this::give);
        list("day", closeNs);
        return keys("day");
    }

    private List<Digest> ids(String... names) {
        return Stream.of(names).map(market::id).toList();
    }

    private AuctionKeys keys(String auction) {
        return ledger.keys(ledger.account("alice").orElseThrow(), market.id(auction));
    }

    /** Of keys 1 to 3. */
    private List<KeyStatus> statuses(String name) {
        Auction auction = ledger.auction(market.id(name)).orElseThrow();
        return Stream.of(1, 2, 3).map(key -> auction.bidders().status(key(key))).toList();
    }

    private Auction list(String name, long closeNs) {
        give(market.list(name, closeNs));
        return ledger.auction(market.id(name)).orElseThrow();
    }

    private void settleAndRestart(String name) {
        ledger.apply(List.of(market.settle(name, "alice", 0)));
        Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
        ledger = new Ledger(market.cluster);
        ledger.restore(snapshot);
    }

    private Outcome give(Instruction instruction) {
        return log(market.order(ledger.height(), instruction));
    }

    private Outcome log(Order order) {
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
