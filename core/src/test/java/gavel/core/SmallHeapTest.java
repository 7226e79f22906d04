package gavel.core;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.HeapSpace;
import gavel.core.host.Peer;
import gavel.core.lane.Held;
import gavel.core.lane.ShardLimits;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.receipt.Sender;
import gavel.core.refill.Refill;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.market.Product;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four whole validators in memory. The last has a heap for a few hundred entries, and the others are a quorum. */
class SmallHeapTest {
    private static final int SMALL = 4;
    private static final long HEAP_BYTES = 540_000;
    private static final int LIMIT = ShardLimits.entriesIn(HEAP_BYTES);
    private static final int AT_A_PINCH = LIMIT + ShardLimits.slackIn(HEAP_BYTES);
    private static final int LOTS = LIMIT / ShardLimits.ENTRIES_PER_LOT;
    private static final int BIDS_IN_A_BATCH = 30;
    private static final Outcome NO_ROOM = new Outcome.Refused(Refusal.NO_ROOM, "");

    private record Fetched(long atNs, LaneMessage.Fetch fetch) {}

    private final Agenda agenda = new Agenda();
    private final Random random = new Random(1);
    private final SigningKey trader = SigningKey.generate(random);
    private final Map<Integer, NetworkedHost> hosts = new TreeMap<>();
    private final Map<Integer, Validator> up = new TreeMap<>();
    private final List<Digest> auctions = new ArrayList<>();
    private final List<Fetched> fetches = new ArrayList<>();
    private BiPredicate<Peer, Message> withheld = (_, _) -> false;
    private TestCluster keys = TestCluster.of(4, 3, 1);
    private Optional<Digest> heldBack = Optional.empty();
    private IntFunction<Listing.Lot> lotAt = lot -> Listing.Lot.named("lot-" + lot);

    @BeforeEach
    void begin() {
        for (int validator = 1; validator <= SMALL; validator++) {
            start(validator, VirtualHost.emptyDisk(), true);
        }
        agenda.runFor(Duration.ofSeconds(1));
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment("t", trader.verifyingKey(), Optional.empty()))));
    }

    @Test
    void itHoldsOnlyWhatFitsAndCountsAsDownUntilTheAuctionEnds() {
        Digest auction = list(1, Duration.ofSeconds(15));
        bid(auction, LIMIT / 2);
        assertThat(up.get(1).voting()).contains(SMALL);

        bid(auction, 2 * LIMIT);
        assertThat(up.get(SMALL).outgrown()).isTrue();
        assertThat(up.values()).allMatch(validator -> !validator.voting().contains(SMALL));
        stop();
        start(SMALL, hosts.get(SMALL).disk, false);
        assertThat(mostHeldDuring(Duration.ofSeconds(3))).isBetween(LIMIT / 2, AT_A_PINCH);

        agenda.runFor(Duration.ofSeconds(20));
        assertThat(up.get(SMALL).results().published(auction)).isPresent();
        assertThat(up.get(1).voting()).contains(SMALL);
    }

    @Test
    void afterAnAbsenceItHoldsNoMoreOfTheMissedAuctionsThanFitAndStillGetsThemAll() {
        stop();
        for (int day = 0; day < 3; day++) {
            bid(list(1, Duration.ofSeconds(5)), 2 * LIMIT / 3);
            agenda.runFor(Duration.ofSeconds(5));
        }
        start(SMALL, hosts.get(SMALL).disk, false);
        mostHeldDuring(Duration.ofSeconds(2));

        assertThat(mostHeldDuring(Duration.ofSeconds(30))).isLessThanOrEqualTo(LIMIT);
        assertThat(auctions).allMatch(auction -> Refill.isWhole(hosts.get(SMALL), auction));
    }

    @Test
    void besideAnOpenAuctionItRefillsASettledOneAnOwnerAtATime() {
        Digest settled = list(1, Duration.ofSeconds(5));
        bid(settled, 2 * LIMIT / 3);
        agenda.runFor(Duration.ofSeconds(20));
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        stop();
        // Or it would have the settled one before it knew the size of the other.
        heldBack = Optional.of(settled);
        start(SMALL, VirtualHost.emptyDisk(), false);
        agenda.runFor(Duration.ofSeconds(15));
        heldBack = Optional.empty();
        fetches.clear();

        assertThat(agenda.runUntil(Duration.ofSeconds(40), () -> Refill.isWhole(hosts.get(SMALL), settled)))
                .isTrue();
        Map<Integer, Long> firstAskedNs = new TreeMap<>();
        fetches.stream()
                .filter(asked -> asked.fetch().auction().equals(settled))
                .forEach(asked ->
                        firstAskedNs.putIfAbsent(asked.fetch().batch().lane().owner(), asked.atNs()));
        assertThat(List.copyOf(firstAskedNs.values()))
                .hasSize(3)
                .doesNotHaveDuplicates()
                .isSorted();
        assertThat(agenda.runUntil(Duration.ofSeconds(5), () -> !up.get(SMALL).refilling()))
                .isTrue();
    }

    @Test
    void anAuctionThatItRefillsKeepsNoMoreEntriesOnTheHeapThanOnTheDay() {
        Digest auction = list(1, Duration.ofSeconds(6));
        bid(auction, 2 * LIMIT / 3);
        int onTheDay = up.get(SMALL).self().heapSpace().entries();
        agenda.runFor(Duration.ofSeconds(20));
        stop();

        // The refill then stays in memory, with all of its batches.
        withheld = (_, message) -> message instanceof OpeningMessage;
        start(SMALL, VirtualHost.emptyDisk(), false);
        agenda.runFor(Duration.ofSeconds(15));

        assertThat(up.get(SMALL).self().heapSpace().entries()).isBetween(1, onTheDay + 2 * BIDS_IN_A_BATCH);
    }

    @Test
    void lotsCountAgainstItsLimit() {
        list(LOTS / 2, Duration.ofHours(1));
        assertThat(up.get(SMALL).outgrown()).isFalse();
        list(LOTS, Duration.ofHours(1));
        assertThat(up.get(SMALL).outgrown()).isTrue();
    }

    @Test
    void thoseThatAnEarlierReleaseTookCountAsTheyDidThen() {
        hosts.values().forEach(NetworkedHost::crash);
        hosts.clear();
        up.clear();
        keys = TestCluster.of(4, 3, 1, Edition.V4);
        begin();

        list(LIMIT / 3, Duration.ofHours(1));
        assertThat(up.get(SMALL).outgrown()).isFalse();
        list(LIMIT / 3, Duration.ofHours(1));
        assertThat(up.get(SMALL).outgrown()).isTrue();
    }

    @Test
    void laterListingsThatFillEveryHeapDoNotStopAnOpening() {
        shrinkAllHeaps();
        Digest today = list(1, Duration.ofSeconds(15));
        bid(today, LIMIT / 4);
        list(AT_A_PINCH, Duration.ofHours(1));
        assertThat(up.values()).allMatch(Validator::outgrown);

        agenda.runFor(Duration.ofSeconds(40));
        assertThat(up.values()).allMatch(it -> it.results().published(today).isPresent());
        assertThat(up.values()).allMatch(it -> it.voting().isEmpty());
    }

    @Test
    void lotsDoNotKeepItFromFetchingAnAuctionThatCannotOpenWithoutIt() {
        shrinkAllHeaps();
        Digest today = list(1, Duration.ofSeconds(25));
        stop();
        bid(today, LIMIT / 4);
        list(AT_A_PINCH, Duration.ofHours(1));
        start(SMALL, hosts.get(SMALL).disk, false);
        agenda.runFor(Duration.ofSeconds(5));
        assertThat(held(today)).isLessThan(LIMIT / 8);
        hosts.get(3).crash();
        up.remove(3);

        agenda.runFor(Duration.ofSeconds(45));
        assertThat(up.values()).allMatch(it -> it.results().published(today).isPresent());
    }

    @Test
    void norDoesTheCutOfAnotherAuctionThatClosesWithIt() {
        shrinkAllHeaps();
        long closeNs = agenda.nowNs() + Duration.ofSeconds(25).toNanos();
        Digest today = list(1, Duration.ofNanos(closeNs - agenda.nowNs()));
        list(1, Duration.ofNanos(closeNs - agenda.nowNs()));
        stop();
        bid(today, LIMIT / 4);
        list(AT_A_PINCH, Duration.ofHours(1));
        start(SMALL, hosts.get(SMALL).disk, false);
        agenda.runFor(Duration.ofSeconds(5));
        hosts.get(3).crash();
        start(3, VirtualHost.emptyDisk(), false);
        shrinkAllHeaps();

        giveNoBatchesUntilTheCutsAreLogged(closeNs);
        agenda.runFor(Duration.ofSeconds(8));
        assertThat(up.get(1).results().published(today)).isPresent();
    }

    @Test
    void norDoesALiarThatSaysItHelpsToOpenIt() {
        shrinkAllHeaps();
        long closeNs = agenda.nowNs() + Duration.ofSeconds(15).toNanos();
        Digest today = list(1, Duration.ofSeconds(15));
        stop();
        bid(today, LIMIT / 4);
        list(AT_A_PINCH, Duration.ofHours(1));
        start(SMALL, hosts.get(SMALL).disk, false);
        withheld = (from, message) -> from.validator() == 3 && message instanceof OpeningMessage;
        giveNoBatchesUntilTheCutsAreLogged(closeNs);

        agenda.runFor(Duration.ofSeconds(25));
        assertThat(up.get(1).results().published(today)).isPresent();
    }

    @Test
    void aListingThatFitsNoHeapIsNotTakenIntoMemory() {
        shrinkAllHeaps();
        assertThat(offer(1, 2 * AT_A_PINCH)).isEqualTo(NO_ROOM);
        assertThat(up.values()).noneMatch(Validator::outgrown);
        assertThat(up.values()).allMatch(it -> it.log().ledger().unsettled().isEmpty());
    }

    @Test
    void asManyLotsAsAreTakenFitWithEveryFieldAtItsLongest() {
        shrinkAllHeaps();
        lotAt = SmallHeapTest::longest;
        assertThat(offer(1, LOTS + ShardLimits.freeLotsIn(HEAP_BYTES) + 1)).isEqualTo(NO_ROOM);
        assertThat(offer(1, LOTS)).isInstanceOf(Outcome.Listed.class);

        Auction held = up.get(1).log().ledger().unsettled().iterator().next();
        Listing asReceived = Wire.decode(Listing.class, Wire.encode(held.listing()));
        assertThat(Reachable.bytes(asReceived, held.reserves()))
                .isLessThan(HEAP_BYTES - HeapSpace.workingBytes(HEAP_BYTES));
    }

    @Test
    void soDoesOneMoreListingWhileItIsJudgedInAnyHeapThatAValidatorStartsWith() {
        for (long heapBytes = ShardLimits.LEAST_HEAP_BYTES; heapBytes <= 8L << 30; heapBytes += 1 << 20) {
            long lots = ShardLimits.lotsThatFit(heapBytes, 0) + 2L * Listing.MAX_LOTS_WITH_PRODUCTS;

            assertThat(HeapSpace.BYTES_PER_LOT * lots).isLessThan(heapBytes);
        }
    }

    @Test
    void aListingLeavesRoomToWithdrawEveryBidUntilTheirAuctionEnds() {
        shrinkAllHeaps();
        bid(list(1, Duration.ofSeconds(15)), LIMIT / 3);
        assertThat(offer(1, LOTS / 3)).isEqualTo(NO_ROOM);
        assertThat(offer(1, LOTS / 20)).isInstanceOf(Outcome.Listed.class);

        agenda.runFor(Duration.ofSeconds(12));
        assertThat(offer(1, 2 * LOTS / 3)).isInstanceOf(Outcome.Listed.class);
    }

    @Test
    void aPostponedAuctionIsListedAgainThoughBidsHaveSinceTakenTheRoom() {
        Digest large = list(LOTS / 4, Duration.ofHours(1));
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        shrinkAllHeaps();
        order(new Instruction.Cancel(large, "postponed"));
        assertThat(offer(1, LOTS / 4)).isEqualTo(NO_ROOM);

        // Auctions are named by their place in this list.
        auctions.clear();
        assertThat(offer(1, LOTS / 4)).isInstanceOf(Outcome.Listed.class);
    }

    @Test
    void soAreTwoThatWereCancelledTogetherAndEachMayAddAFewLots() {
        Digest first = list(LOTS / 8, Duration.ofHours(1));
        Digest second = list(LOTS / 8, Duration.ofHours(1));
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        shrinkAllHeaps();
        order(new Instruction.Cancel(first, "postponed"));
        order(new Instruction.Cancel(second, "postponed"));
        int most = LOTS / 8 + ShardLimits.freeLotsIn(HEAP_BYTES);

        auctions.clear();
        assertThat(offer(1, most + 1)).isEqualTo(NO_ROOM);
        auctions.clear();
        assertThat(offer(1, most)).isInstanceOf(Outcome.Listed.class);
        assertThat(offer(1, most)).isInstanceOf(Outcome.Listed.class);
    }

    @Test
    void soIsOneThatWasCancelledBeforeARestart() {
        Digest large = list(LOTS / 4, Duration.ofHours(1));
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        order(new Instruction.Cancel(large, "postponed"));
        stop();
        start(SMALL, hosts.get(SMALL).disk, false);
        shrinkAllHeaps();

        auctions.clear();
        assertThat(offer(SMALL, LOTS / 4)).isInstanceOf(Outcome.Listed.class);
    }

    @Test
    void butNotOneWhoseRoomANewListingHasTaken() {
        order(new Instruction.Cancel(list(2 * LOTS / 3, Duration.ofHours(1)), "called off"));
        shrinkAllHeaps();
        assertThat(offer(1, 2 * LOTS / 3)).isInstanceOf(Outcome.Listed.class);

        auctions.clear();
        assertThat(offer(1, 2 * LOTS / 3)).isEqualTo(NO_ROOM);
    }

    @Test
    void norOneWhoseRoomBidsHaveTakenSinceItWasCancelled() {
        assertThat(listAgainAfterManyBids(Optional.empty())).isEqualTo(NO_ROOM);
    }

    @Test
    void aPostponementIsListedHoweverManyBidsComeBetweenItsOrders() {
        assertThat(listAgainAfterManyBids(Optional.of(Long.MAX_VALUE))).isInstanceOf(Outcome.Listed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new close", "plain cancellation", "listing"})
    void becauseItsLotsKeepTheirRoomUntilThe(String end) {
        Digest large = list(LOTS / 2, Duration.ofHours(1));
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        order(new Instruction.Cancel(
                large, Optional.of(agenda.nowNs() + Duration.ofSeconds(10).toNanos()), "postponed"));
        stop();
        start(SMALL, hosts.get(SMALL).disk, false);
        agenda.runFor(Duration.ofSeconds(2));
        assertThat(up.get(SMALL).outgrown()).isTrue();

        auctions.clear();
        switch (end) {
            case "new close" -> agenda.runFor(Duration.ofSeconds(10));
            case "plain cancellation" -> order(new Instruction.Cancel(large, "called off"));
            default -> list(1, Duration.ofHours(1));
        }
        assertThat(up.get(SMALL).outgrown()).isFalse();
    }

    @Test
    void andNoOtherListingTakesIt() {
        order(new Instruction.Cancel(
                list(2 * LOTS / 3, Duration.ofHours(1)), Optional.of(Long.MAX_VALUE), "postponed"));
        shrinkAllHeaps();
        assertThat(offer(1, 2 * LOTS / 3)).isEqualTo(NO_ROOM);
        assertThat(offer(1, 1)).isInstanceOf(Outcome.Listed.class);
        assertThat(up.get(1).log().keptLots()).isEqualTo(2 * LOTS / 3);
    }

    @Test
    void norItsPlaceAmongTheUnsettledAuctions() {
        order(new Instruction.Cancel(list(1, Duration.ofHours(1)), Optional.of(Long.MAX_VALUE), "postponed"));
        IntStream.range(1, Ledger.MAX_UNSETTLED).forEach(_ -> list(1, Duration.ofHours(1)));
        assertThat(offer(1, 1)).isEqualTo(new Outcome.Refused(Refusal.TOO_MANY_AUCTIONS, ""));
        auctions.clear();
        assertThat(offer(1, 1)).isInstanceOf(Outcome.Listed.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewDiskKeepsThatRoomTooUnlessTheListingHasComeAndGone(boolean listedAgain) {
        order(new Instruction.Cancel(list(3, Duration.ofHours(1)), Optional.of(Long.MAX_VALUE), "postponed"));
        if (listedAgain) {
            auctions.clear();
            order(new Instruction.Cancel(list(3, Duration.ofHours(2)), "called off"));
        }
        // The snapshot is the one before the last settled auction.
        for (int day = 0; day < 2; day++) {
            list(1, Duration.ofSeconds(2));
            agenda.runFor(Duration.ofSeconds(5));
        }
        stop();
        start(SMALL, VirtualHost.emptyDisk(), false);
        agenda.runFor(Duration.ofSeconds(10));
        assertThat(up.get(SMALL).log().holdsHistory()).isTrue();
        assertThat(up.get(SMALL).log().keptLots()).isEqualTo(listedAgain ? 0 : 3);
    }

    @Test
    void noBidsKeepOutASmallListing() {
        bid(list(1, Duration.ofHours(1)), 2 * LIMIT / 3);
        shrinkAllHeaps();
        assertThat(offer(1, LOTS / 20)).isEqualTo(NO_ROOM);
        assertThat(offer(1, ShardLimits.freeLotsIn(HEAP_BYTES) - 1)).isInstanceOf(Outcome.Listed.class);
    }

    @Test
    void aListingNeedsRoomAtAQuorumWhicheverValidatorIsAsked() {
        assertThat(offer(SMALL, 2 * LOTS)).isInstanceOf(Outcome.Listed.class);
        hosts.get(3).heapBytes = HEAP_BYTES;
        assertThat(offer(1, 1)).isEqualTo(new Outcome.Refused(Refusal.BUSY, ""));
        assertThat(offer(3, 1)).isEqualTo(NO_ROOM);
    }

    @Test
    void startedWithASmallerHeapItReadsOnlyWhatFitsAndCountsAsDown() {
        hosts.get(SMALL).heapBytes = Long.MAX_VALUE;
        Digest first = list(1, Duration.ofSeconds(25));
        bid(first, 2 * LIMIT);
        bid(list(1, Duration.ofSeconds(15)), 2 * LIMIT);
        assertThat(mostHeldDuring(Duration.ofMillis(10))).isEqualTo(4 * LIMIT);
        stop();
        start(SMALL, hosts.get(SMALL).disk, false);

        assertThat(mostHeldDuring(Duration.ofSeconds(3))).isBetween(LIMIT / 2, AT_A_PINCH);
        assertThat(up.get(1).voting()).doesNotContain(SMALL);
        agenda.runFor(Duration.ofSeconds(40));
        assertThat(up.get(SMALL).results().published(first)).isPresent();
        assertThat(up.get(1).voting()).contains(SMALL);
    }

    @Test
    void afterTheSettlementItReadsBackNoMoreThanFitsAndLetsGoOfOnePartBeforeItReadsTheNext() {
        hosts.get(SMALL).heapBytes = Long.MAX_VALUE;
        Digest auction = list(1, Duration.ofSeconds(10));
        bid(auction, 2 * LIMIT);
        stop();
        start(SMALL, hosts.get(SMALL).disk, false);
        // What it asks for then waits, as on a slow link.
        heldBack = Optional.of(auction);
        agenda.runUntil(
                Duration.ofSeconds(10),
                () -> up.get(1).results().published(auction).isPresent());

        List<Held> before = List.of();
        for (int step = 0; step < 200; step++) {
            List<Held> now = Reachable.from(Held.class, up.get(SMALL), hosts.get(SMALL).waiting);
            // What one event lets go of and what it reads are in the heap together.
            Set<Held> both = Collections.newSetFromMap(new IdentityHashMap<>());
            both.addAll(before);
            both.addAll(now);
            // Each lane's tip is read besides.
            assertThat(both.stream().mapToInt(batch -> batch.entries().count()).sum())
                    .isLessThanOrEqualTo(AT_A_PINCH + 3 * BIDS_IN_A_BATCH);
            before = now;
            agenda.runFor(Duration.ofMillis(10));
        }
        heldBack = Optional.empty();

        assertThat(agenda.runUntil(Duration.ofSeconds(40), () -> Refill.isWhole(hosts.get(SMALL), auction)))
                .isTrue();
    }

    private static Listing.Lot longest(int lot) {
        return new Listing.Lot(
                "€%061d".formatted(lot),
                Optional.of(new Product(
                        Optional.of(Product.MAX_MW),
                        Product.MAX_MINUTES,
                        Optional.of("2027-03-28T02:00:00+01:00"),
                        Optional.of("€%061d".formatted(lot)),
                        Optional.of("%016d".formatted(lot)))),
                Optional.of(Money.MAX),
                Money.ZERO,
                Money.MAX);
    }

    /** Those that are taken, and the largest listing as a client and as a peer bring it. */
    private Outcome listAgainAfterManyBids(Optional<Long> newCloseNs) {
        Digest large = list(LOTS / 2, Duration.ofHours(1));
        Digest today = list(1, Duration.ofHours(1));
        order(new Instruction.Cancel(large, newCloseNs, "called off"));
        bid(today, 2 * LIMIT / 3);
        shrinkAllHeaps();

        auctions.clear();
        return offer(1, LOTS / 2);
    }

    /** Until then nobody says that it helps to open, so a small heap fetches, and these few batches would come at once. */
    private void giveNoBatchesUntilTheCutsAreLogged(long closeNs) {
        BiPredicate<Peer, Message> before = withheld;
        withheld = before.or((_, message) -> message instanceof LaneMessage.Batches);
        agenda.runFor(Duration.ofNanos(closeNs - agenda.nowNs()).plusSeconds(3));
        withheld = before;
    }

    private void shrinkAllHeaps() {
        hosts.values().forEach(host -> host.heapBytes = HEAP_BYTES);
    }

    private int mostHeldDuring(Duration time) {
        int most = 0;
        for (long ms = 0; ms < time.toMillis(); ms += 10) {
            agenda.runFor(Duration.ofMillis(10));
            most = Math.max(most, auctions.stream().mapToInt(this::held).sum());
        }
        return most;
    }

    private int held(Digest auction) {
        try {
            return up.get(SMALL).heldBatches(auction, 0).stream()
                    .mapToInt(batch -> batch.entries().count())
                    .sum();
        } catch (NoSuchElementException _) {
            return 0;
        }
    }

    /** Straight into the log, as a quorum of larger heaps would have it. */
    private Digest list(int lots, Duration open) {
        order(terms(lots, open));
        return auctions.getLast();
    }

    /** As the exchange does it, once all have told of their room. */
    private Outcome offer(int validator, int lots) {
        agenda.runFor(Duration.ofSeconds(2));
        List<Outcome> outcomes = new ArrayList<>();
        up.get(validator)
                .log()
                .order(keys.verified(sign(terms(lots, Duration.ofHours(1)))), reply -> outcomes.add(reply.outcome()));
        agenda.runFor(Duration.ofSeconds(1));
        return outcomes.getFirst();
    }

    private Instruction terms(int lots, Duration open) {
        Listing listing = new Listing(
                "day-" + auctions.size(),
                agenda.nowNs() + open.toNanos(),
                IntStream.range(0, lots).mapToObj(lotAt).toList());
        auctions.add(listing.id(keys.cluster()));
        Sealer sealer = new Sealer(keys.cluster(), auctions.getLast());
        return new Instruction.ListAuction(listing, sealer.reserves(Collections.nCopies(lots, Money.ZERO), random));
    }

    /** In the lanes of the three large ones, in turn. */
    private void bid(Digest auction, int bids) {
        Sealer sealer = new Sealer(keys.cluster(), auction);
        Supplier<Sealer.Value> draft = () -> Sealer.Value.onNewLine(
                new Sealer.Bidder(trader, 0), 0, Revision.EARLIEST, Money.ZERO, Money.ZERO, random);
        for (int batch = 0; batch < bids / BIDS_IN_A_BATCH; batch++) {
            up.get(1 + batch % 3)
                    .submit(
                            auction,
                            sealer.seal(
                                    Stream.generate(draft)
                                            .limit(BIDS_IN_A_BATCH)
                                            .toList(),
                                    random),
                            new Sender(1, true),
                            _ -> {});
            agenda.runFor(Duration.ofMillis(30));
        }
        agenda.runFor(Duration.ofSeconds(2));
    }

    private void order(Instruction instruction) {
        up.get(1).log().submit(sign(instruction));
        agenda.runFor(Duration.ofSeconds(1));
    }

    private Order sign(Instruction instruction) {
        return Order.sign(
                keys.cluster(), keys.exchange(), agenda.nowNs(), new Order.After(Long.MAX_VALUE, instruction));
    }

    private void stop() {
        hosts.get(SMALL).crash();
        up.remove(SMALL);
    }

    private void start(int number, NavigableMap<byte[], byte[]> disk, boolean isFirst) {
        Peer self = new Peer(number, 0);
        NetworkedHost host = new NetworkedHost(agenda, random, disk, (to, message) -> send(self, to, message));
        host.newestRules = keys.cluster().roster().rules();
        host.heapBytes = number == SMALL ? HEAP_BYTES : Long.MAX_VALUE;
        if (isFirst) {
            Validator.genesis(host);
        }
        hosts.put(number, host);
        up.put(
                number,
                new Validator(
                        keys.cluster(),
                        self,
                        keys.identity(number),
                        keys.shares().get(number - 1),
                        host));
        host.after(Duration.ZERO, up.get(number)::start);
    }

    private void send(Peer from, Peer to, Message message) {
        if (withheld.test(from, message)) {
            return;
        }
        if (from.validator() == SMALL && message instanceof LaneMessage.Fetch fetch) {
            if (heldBack.equals(Optional.of(fetch.auction()))) {
                return;
            }
            fetches.add(new Fetched(agenda.nowNs(), fetch));
        }
        agenda.after(
                Duration.ofMillis(2),
                () -> Optional.ofNullable(up.get(to.validator()))
                        .ifPresent(validator -> validator.onMessage(from, message)));
    }
}
