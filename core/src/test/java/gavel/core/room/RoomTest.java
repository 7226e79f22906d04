package gavel.core.room;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.book.Book;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.EntryAllowances;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Whole days in the lanes of 21 validators, counted and not sealed. Nothing here refuses an account for its allowance, as if
 * no validator ever learned of the others' bids, so the room alone must hold the greedy back.
 */
class RoomTest {
    private static final int VALIDATORS = 21;
    private static final int QUORUM = 14;
    private static final int LIMIT = ShardLimits.ENTRIES_PER_SHARD;
    private static final KeptRoom KEPT = new KeptRoom(LIMIT, VALIDATORS, QUORUM);
    private static final int TRADERS = 40_000;
    private static final int GREEDY = 100;
    private static final int STANDARD_BIDS = 1_500_000;
    private static final int BIDS_IN_THE_RUSH = 1_200_000;

    private static final long CENTS_PER_BID = 500_000;

    /** Entries for each batch in a lane. */
    private static final int ALONE = 1;

    private static final int IN_A_RUSH = 12;
    private static final int IN_FILES = 500;

    /** The validators that a trader's client turns to. */
    private static final int CONNECTIONS = 4;

    private static final List<VerifyingKey> KEYS = new Random(2)
            .longs(TRADERS + GREEDY)
            .mapToObj(word -> new VerifyingKey(word, 0, 0, 0))
            .toList();

    private final Random random = new Random(1);
    private final int[] allowances = new int[KEYS.size()];
    private final int[] bids = new int[KEYS.size()];

    /** The busiest trader is the first, and sends a twentieth of the bids. */
    private final double[] weightUpTo = new double[TRADERS];

    /** Each trader has the funds for its part of a standard day. The greedy have any amount, unless a test says otherwise. */
    private final long[] fundsCents = new long[KEYS.size()];

    private final BitSet lostABid = new BitSet();
    private Census census = new Census(0);
    private EntryAllowances.Total allowed = new EntryAllowances.Total(0, 0);
    private List<OwnLanes> up = Stream.generate(OwnLanes::new).limit(VALIDATORS).toList();
    private int refusals;

    private final class OwnLanes {
        final Room room = new Room();
        Room.Lease lease = room.new Lease();
        int free = LIMIT / VALIDATORS + ShardLimits.withdrawalsPerOwner(LIMIT, QUORUM);
        int entries;
        int bidsTaken;

        /** A lone entry brings its batch and another to record it. Otherwise the next batch does that. */
        boolean take(int account, Book.Kind kind, int inABatch) {
            return take(account, kind, inABatch, false);
        }

        boolean take(int account, Book.Kind kind, int inABatch, boolean ofAnEmptyBook) {
            boolean first = entries % inABatch == 0;
            int kept = isPriced(kind) || ofAnEmptyBook
                    ? KEPT.forAllowance(allowances[account], allowed)
                    : KEPT.forWithdrawalOf(bids[account]);
            Room.Need need = new Room.Need(
                    KEYS.get(account), kind, kept, census.entriesBackedBy(fundsCents[account]), first, ofAnEmptyBook);
            Room.Supply supply = KEPT.supply(free, allowed, KEYS.size());
            if (free <= 0 || !lease.fits(need, supply)) {
                refusals++;
                return false;
            }
            lease.take(need, supply);
            entries++;
            bidsTaken += isPriced(kind) ? 1 : 0;
            free -= 1 + ShardLimits.ENTRIES_PER_BATCH * (inABatch == ALONE ? 2 : first ? 1 : 0);
            return true;
        }
    }

    RoomTest() {
        Arrays.setAll(weightUpTo, trader -> Math.pow(trader + 1, -0.89));
        Arrays.parallelPrefix(weightUpTo, Double::sum);
        double busiestCents = CENTS_PER_BID * STANDARD_BIDS / weightUpTo[TRADERS - 1];
        Arrays.setAll(fundsCents, trader -> (long) (busiestCents * Math.pow(trader + 1, -0.89)));
        fundTheGreedy(Long.MAX_VALUE);
    }

    @Test
    void withNoAllowanceSetAStandardDayFitsWithSevenDownAndNobodyIsSentElsewhere() {
        loseSeven();
        assertThat(lostOfADay(STANDARD_BIDS, IN_A_RUSH)).isZero();
        assertThat(refusals).isZero();
    }

    @Test
    void soDoesADayWhoseFirstFifthComesOneBidToABatch() {
        loseSeven();
        assertThat(lostOfADay(STANDARD_BIDS - BIDS_IN_THE_RUSH, ALONE)).isZero();
        assertThat(lostOfADay(BIDS_IN_THE_RUSH, IN_A_RUSH)).isZero();
    }

    @Test
    void soDoesFourTimesTheDayFromTradersOfTheSameSize() {
        int lost = 0;
        for (int bid = 0; bid < 4 * STANDARD_BIDS; bid++) {
            lost += send((trader() + bid % 4 * (TRADERS / 4)) % TRADERS, Book.Kind.BID, 4 * IN_A_RUSH) ? 0 : 1;
        }
        assertThat(lost).isZero();
    }

    @Test
    void everyBidOfAStandardDayCanBeWithdrawnWithSevenValidatorsDown() {
        loseSeven();
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        assertThat(leftStanding(IN_A_RUSH)).isZero();
    }

    @Test
    void soCanEveryBidOfAFullShardThoughSevenThatTookThemAreGone() {
        fillTheShard();
        assertThat(Arrays.stream(bids).sum()).isGreaterThan(LIMIT * 9 / 10);
        assertThat(up).as("peers vote for no more").allMatch(lanes -> lanes.bidsTaken <= LIMIT / VALIDATORS);
        loseSeven();
        assertThat(leftStanding(IN_FILES)).isZero();
    }

    @Test
    void inAFullShardTheBusiestTraderCanWithdrawItsBidsOneByOneWithSevenGone() {
        assertThat(taken(0, Book.Kind.BID, 25_000, IN_FILES)).isEqualTo(25_000);
        fillTheShard();
        loseSeven();
        assertThat(taken(0, Book.Kind.WITHDRAWAL, bids[0], ALONE)).isEqualTo(bids[0]);
    }

    @ParameterizedTest
    @ValueSource(ints = {ALONE, IN_FILES})
    void nobodyCanUseUpTheRoomForOthersWithdrawals(int inABatch) {
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        for (Book.Kind kind : Book.Kind.values()) {
            takeAllThereIs(GREEDY, kind, inABatch);
        }
        loseSeven();
        assertThat(leftStanding(IN_FILES)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"75000, 12", "2500000, 500"})
    void aHundredGreedyAccountsLeaveATraderItsWholeAllowanceWithSevenGone(int allowance, int inABatch) {
        allow(0, allowance);
        for (Book.Kind kind : Book.Kind.values()) {
            takeAllThereIs(GREEDY, kind, IN_FILES);
        }
        loseSeven();
        assertThat(taken(0, Book.Kind.BID, allowance, inABatch)).isEqualTo(allowance);
        assertThat(taken(0, Book.Kind.WITHDRAWAL, allowance, inABatch)).isEqualTo(allowance);
    }

    /** Six validators that fill their lanes leave fifteen. The median trader has about 5,500,000 cents. */
    @ParameterizedTest
    @CsvSource({
        "21, 0, 1000, 1",
        "21, 1, 1, 1",
        "15, 1, 1000, 1",
        "21, 1, 1000, 8",
        "15, 0, 1000, 8",
        "15, 30000000, 1000, 1"
    })
    void withNoAllowanceSetAHundredGreedyAccountsLeaveRoomForAStandardDay(
            int validators, long cents, int inABatch, int auctions) {
        up = up.subList(0, validators);
        fundTheGreedy(cents);
        for (int auction = 0; auction < auctions; auction++) {
            up.forEach(lanes -> lanes.lease = lanes.room.new Lease());
            takeAllThereIs(GREEDY, Book.Kind.BID, inABatch);
            takeAllThereIs(GREEDY, Book.Kind.CHANGE, inABatch);
            takeAllThereIs(GREEDY, Book.Kind.GUARD, inABatch);
        }
        assertThat(lostOfADay(STANDARD_BIDS, IN_A_RUSH)).isZero();
    }

    @Test
    void soDoAHundredThatComeInTurnAndTheBusiestTraderCanThenLowerEveryPrice() {
        fundTheGreedy(1);
        takeAllThereIsInTurn();
        assertThat(lostOfADay(STANDARD_BIDS, IN_A_RUSH)).isZero();
        int placed = bids[0];
        assertThat(taken(0, Book.Kind.BID, placed, IN_A_RUSH)).isEqualTo(placed);
    }

    @ParameterizedTest
    @CsvSource({"21, 4, 21000", "15, 20, 15000"})
    void aHundredWithAllTheMoneyInTheWorldCostOnlyTheBusiestTradersAnyBid(int validators, int busiest, int left) {
        up = up.subList(0, validators);
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        assertThat(lostABid.length()).isLessThan(busiest);
        assertThat(bids[0]).isGreaterThan(left);
    }

    @Test
    @ExpectedToFail(
            value = "with no allowance set, nothing tells a hundred rich and greedy accounts from the busiest traders",
            withExceptions = AssertionError.class)
    void withNoAllowanceSetAHundredRichAccountsLeaveRoomForAStandardDay() {
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        assertThat(lostOfADay(STANDARD_BIDS, IN_A_RUSH)).isZero();
    }

    @Test
    @ExpectedToFail(
            value =
                    "once a full shard's spare room is used, each lone withdrawal takes the room that was kept for seven",
            withExceptions = AssertionError.class)
    void inAFullShardAHundredTradersCanWithdrawTheirBidsOneByOne() {
        fillTheShard();
        loseSeven();
        for (int trader = 1; trader <= 100; trader++) {
            assertThat(taken(trader, Book.Kind.WITHDRAWAL, bids[trader], ALONE)).isEqualTo(bids[trader]);
        }
    }

    @Test
    void thoseWhoWithdrawOneByOneLeaveTheOthersOfAFullShardTheirRoom() {
        fillTheShard();
        loseSeven();
        for (int trader = 1; trader <= 200; trader++) {
            taken(trader, Book.Kind.WITHDRAWAL, bids[trader], ALONE);
            bids[trader] = 0;
        }

        assertThat(leftStanding(IN_FILES)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void whateverTheAccountsOfAFullShardHaveSentEachCanSetAnEmptyBookWithSevenGone(long seed) {
        random.setSeed(seed);
        fillTheShard();
        loseSeven();
        List<Book.Kind> kinds = Arrays.asList(Book.Kind.values());
        for (int account = 1; account <= 4_000; account++) {
            Collections.shuffle(kinds, random);
            for (Book.Kind kind : kinds) {
                taken(account, kind, random.nextInt(40 * bids[account]), random.nextBoolean() ? ALONE : IN_A_RUSH);
            }
        }
        for (int account = 1; account <= 4_000; account++) {
            assertThat(takesOfAnEmptyBook(account, Book.Kind.GUARD)).isTrue();
            for (int stopped = account <= GREEDY ? 1_000 : random.nextInt(3); stopped > 0; stopped--) {
                takesOfAnEmptyBook(account, Book.Kind.GUARD);
            }
            assertThat(takesOfAnEmptyBook(account, Book.Kind.COMMIT)).isTrue();
        }
    }

    @Test
    void aRichHundredCostAStandardDayNothingOnceItsTradersHaveAllowances() {
        int[] day = IntStream.generate(this::trader).limit(STANDARD_BIDS).toArray();
        int[] rows = new int[TRADERS];
        Arrays.stream(day).forEach(trader -> rows[trader]++);
        IntStream.range(0, TRADERS).forEach(trader -> allow(trader, rows[trader]));
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        loseSeven();
        assertThat(Arrays.stream(day)
                        .filter(trader -> !send(trader, Book.Kind.BID, IN_A_RUSH))
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void withNoAllowanceSetTheyLeaveEveryAccountItsFirstBidsThoughTheyComeInTurn(int auctions) {
        for (int auction = 0; auction < auctions; auction++) {
            up.forEach(lanes -> lanes.lease = lanes.room.new Lease());
            takeAllThereIsInTurn();
        }
        assertThat(IntStream.range(0, 15 * TRADERS).allMatch(bid -> send(bid % TRADERS, Book.Kind.BID, IN_A_RUSH)))
                .isTrue();
    }

    @Test
    void sixThatCopyEveryBidCostAStandardDayNothingEvenWithSevenGone() {
        takeAllThereIs(6, Book.Kind.BID, IN_FILES);
        loseSeven();
        assertThat(lostOfADay(STANDARD_BIDS, IN_A_RUSH)).isZero();
    }

    @Test
    void allowancesThatNoShardCouldHoldLeaveTheOtherAccountsTheirFirstBids() {
        IntStream.range(TRADERS, TRADERS + GREEDY).forEach(account -> allow(account, Integer.MAX_VALUE));
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        assertThat(IntStream.range(0, TRADERS).allMatch(trader -> send(trader, Book.Kind.BID, IN_A_RUSH)))
                .isTrue();
    }

    @Test
    void anAccountGetsItsRoomBackWhenItsAuctionEnds() {
        OwnLanes lanes = up.getFirst();
        int free = lanes.free;
        up = List.of(lanes);
        int inTheFirst = taken(0, Book.Kind.BID, LIMIT / VALIDATORS, IN_FILES);
        Room.Lease first = lanes.lease;
        lanes.lease = lanes.room.new Lease();
        assertThat(taken(0, Book.Kind.BID, inTheFirst, IN_FILES)).isBetween(1, 16);

        lanes.lease.release();
        first.release();
        lanes.free = free;
        lanes.entries = 0;
        assertThat(taken(0, Book.Kind.BID, LIMIT / VALIDATORS, IN_FILES)).isEqualTo(inTheFirst);
    }

    @Test
    void anAccountThatHasUsedItsRoomInOneAuctionCanStillBidInTheNext() {
        fundTheGreedy(1);
        takeAllThereIs(1, Book.Kind.BID, IN_FILES);
        up.forEach(lanes -> lanes.lease = lanes.room.new Lease());
        assertThat(send(TRADERS, Book.Kind.BID, ALONE)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30000, 500", "75000, 500", "10000, 1"})
    void aTraderThatHasUsedItsRoomCanLowerItsBidsWithSevenGone(int placed, int inABatch) {
        assertThat(taken(0, Book.Kind.BID, placed, inABatch)).isEqualTo(placed);
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        taken(0, Book.Kind.BID, LIMIT, inABatch);
        loseSeven();
        assertThat(taken(0, Book.Kind.CHANGE, placed, inABatch)).isEqualTo(placed);
    }

    @Test
    void aFullShardTakesChangesAndThenStillEveryWithdrawal() {
        fillTheShard();
        assertThat(IntStream.rangeClosed(1, 4_000)
                        .map(trader -> taken(trader, Book.Kind.CHANGE, bids[trader], IN_FILES))
                        .sum())
                .isGreaterThan(135_000);
        assertThat(up).as("peers vote for no more").allMatch(lanes -> lanes.bidsTaken <= LIMIT / VALIDATORS);
        loseSeven();
        assertThat(leftStanding(IN_FILES)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "the room for changes is shared, and a hundred greedy accounts can use most of it",
            withExceptions = AssertionError.class)
    void aTraderCanLowerItsBidsAfterAHundredGreedyAccountsHaveChangedTheirs() {
        int placed = taken(0, Book.Kind.BID, 30_000, IN_FILES);
        takeAllThereIs(GREEDY, Book.Kind.BID, IN_FILES);
        takeAllThereIs(GREEDY, Book.Kind.CHANGE, IN_FILES);
        assertThat(taken(0, Book.Kind.CHANGE, placed, IN_FILES)).isEqualTo(placed);
    }

    @Test
    @ExpectedToFail(
            value = "the busiest traders use up their room at their usual validators",
            withExceptions = AssertionError.class)
    void withSixLanesFullAndSixGreedyAccountsNobodyIsSentElsewhere() {
        up = up.subList(0, 15);
        fundTheGreedy(1);
        takeAllThereIs(6, Book.Kind.BID, IN_FILES);
        refusals = 0;
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        assertThat(refusals).isZero();
    }

    @Test
    void withHeapsOf512MbOneOfTenAccountsGetsItsDefaultAllowanceIn() {
        KeptRoom kept = new KeptRoom(ShardLimits.entriesIn(512 << 20), 4, 3);
        Room.Lease lease = new Room().new Lease();
        int free = kept.limit() / 4 + ShardLimits.withdrawalsPerOwner(kept.limit(), 3);
        for (int bid = 0; bid < EntryAllowances.DEFAULT / 4; bid++) {
            Room.Need need = new Room.Need(KEYS.getFirst(), Book.Kind.BID, 0, 0, bid % IN_FILES == 0, false);
            Room.Supply supply = kept.supply(free - bid, allowed, 10);
            assertThat(lease.fits(need, supply)).as("after %d bids", 4 * bid).isTrue();
            lease.take(need, supply);
        }
    }

    @Test
    void aQuarterOfAMillionBidsASecondFitForTenSeconds() {
        assertThat(lostOfADay(2_500_000, 120)).isZero();
    }

    @Test
    void aFundedTraderGetsItsDefaultAllowanceInAfterAStandardDay() {
        fundTheGreedy(EntryAllowances.DEFAULT * CENTS_PER_BID);
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        assertThat(taken(TRADERS, Book.Kind.BID, EntryAllowances.DEFAULT, IN_FILES))
                .isEqualTo(EntryAllowances.DEFAULT);
    }

    @Test
    void afterAStandardDayWithSevenDownTheBusiestTraderCanLowerAndThenWithdrawEveryBid() {
        loseSeven();
        lostOfADay(STANDARD_BIDS, IN_A_RUSH);
        int placed = bids[0];
        assertThat(taken(0, Book.Kind.BID, placed, IN_FILES)).isEqualTo(placed);
        assertThat(taken(0, Book.Kind.WITHDRAWAL, placed, IN_FILES)).isEqualTo(placed);
    }

    @Test
    void aRichHundredThatAlsoWithdrawAllTheyMayLeaveEveryAccountItsFirstBids() {
        for (Book.Kind kind : Book.Kind.values()) {
            takeAllThereIs(GREEDY, kind, IN_FILES);
        }
        assertThat(IntStream.range(0, 15 * TRADERS).allMatch(bid -> send(bid % TRADERS, Book.Kind.BID, IN_A_RUSH)))
                .isTrue();
    }

    private static boolean isPriced(Book.Kind kind) {
        return kind == Book.Kind.BID || kind == Book.Kind.CHANGE;
    }

    private boolean takesOfAnEmptyBook(int account, Book.Kind part) {
        return up.stream().anyMatch(lanes -> lanes.take(account, part, ALONE, true));
    }

    private void fundTheGreedy(long cents) {
        Arrays.fill(fundsCents, TRADERS, fundsCents.length, cents);
        census = Census.of(fundsCents, LIMIT);
    }

    private void takeAllThereIsInTurn() {
        for (OwnLanes lanes : up) {
            for (int account = TRADERS; account < TRADERS + GREEDY; account++) {
                while (lanes.take(account, Book.Kind.BID, IN_FILES)) {}
            }
        }
    }

    private void allow(int account, int allowance) {
        allowances[account] = allowance;
        allowed = new EntryAllowances.Total(allowed.accounts() + 1, allowed.bids() + allowance);
    }

    private void loseSeven() {
        up = up.subList(VALIDATORS - QUORUM, VALIDATORS);
    }

    private int trader() {
        double drawn = random.nextDouble(weightUpTo[TRADERS - 1]);
        return Math.min(TRADERS - 1, Math.abs(Arrays.binarySearch(weightUpTo, drawn) + 1));
    }

    private int lostOfADay(int count, int inABatch) {
        int lost = 0;
        for (int bid = 0; bid < count; bid++) {
            int trader = trader();
            if (!send(trader, Book.Kind.BID, inABatch)) {
                lostABid.set(trader);
                lost++;
            }
        }
        return lost;
    }

    /** From 4,000 equal accounts. */
    private void fillTheShard() {
        for (int more = 1; more > 0; ) {
            more = IntStream.rangeClosed(1, 4_000)
                    .map(account -> taken(account, Book.Kind.BID, 100, IN_FILES))
                    .sum();
        }
    }

    private int leftStanding(int inABatch) {
        return IntStream.range(0, TRADERS)
                .map(trader -> bids[trader] - taken(trader, Book.Kind.WITHDRAWAL, bids[trader], inABatch))
                .sum();
    }

    private int taken(int account, Book.Kind kind, int count, int inABatch) {
        int taken = 0;
        while (taken < count && send(account, kind, inABatch)) {
            taken++;
        }
        return taken;
    }

    /** A client that is refused goes on to the next of its validators, and then to the others. */
    private boolean send(int account, Book.Kind kind, int inABatch) {
        int start = random.nextInt(CONNECTIONS);
        for (int tried = 0; tried < up.size(); tried++) {
            int choice = tried < CONNECTIONS ? (start + tried) % CONNECTIONS : tried;
            if (up.get((CONNECTIONS * account + choice) % up.size()).take(account, kind, inABatch)) {
                bids[account] += isPriced(kind) ? 1 : 0;
                return true;
            }
        }
        return false;
    }

    /** Each sends every entry to all validators at once, until none takes any. */
    private void takeAllThereIs(int accounts, Book.Kind kind, int inABatch) {
        for (boolean anyTaken = true; anyTaken; ) {
            anyTaken = false;
            for (int account = TRADERS; account < TRADERS + accounts; account++) {
                boolean taken = false;
                for (OwnLanes lanes : up) {
                    taken |= lanes.take(account, kind, inABatch);
                }
                bids[account] += taken && isPriced(kind) ? 1 : 0;
                anyTaken |= taken;
            }
        }
    }
}
