package gavel.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.Proposer;
import gavel.core.lane.ShardLimits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whole days in the lanes of 21 validators, counted and not sealed. Greedy accounts come first, and take all they can. */
class RoomTest {
    private static final int VALIDATORS = 21;
    private static final int QUORUM = 14;
    private static final int CAPACITY = ShardLimits.ENTRIES_PER_SHARD / VALIDATORS;
    private static final int TRADERS = 40_000;
    private static final int GREEDY = 100;
    private static final int STANDARD_BIDS = 1_500_000;
    private static final int BIDS_IN_THE_RUSH = 1_200_000;
    private static final int BIDS_IN_THE_LAST_SECONDS = 330_000;
    private static final long DEPOSIT_CENTS = 500_000;

    /** Bids for each batch in a lane, when batches are about 10 ms apart. */
    private static final int BIDS_IN_A_BATCH = 12;

    /** The validators that a trader's client turns to. */
    private static final int CONNECTIONS = 4;

    private final Random random = new Random(1);
    private final long[] fundsCents = new long[TRADERS + GREEDY];
    private final long[] heldCents = new long[fundsCents.length];
    private final int[] entries = new int[fundsCents.length];
    private final double[] shareUpTo = new double[TRADERS];
    /** The traders that have lost a bid. The busiest is the first. */
    private final BitSet refused = new BitSet();

    private int busyAnswers;
    private int firstBidsToCome = FirstBids.OF_AN_ACCOUNT * TRADERS;
    private List<OwnLanes> up = List.of();
    private Census census = Census.of(fundsCents, ShardLimits.ENTRIES_PER_SHARD);

    private final class OwnLanes {
        final Rooms rooms = new Rooms();
        Room room = new Room(CAPACITY, rooms);
        ChangeRoom changeRoom = new ChangeRoom(CAPACITY, QUORUM, rooms, 1, () -> firstBidsToCome);
        int free = CAPACITY - Proposer.SPARE_ROOM;
        int taken;

        /** A lone bid brings its batch and another to record it. In a rush the next batch does that. */
        boolean take(int account, long depositCents, int bidsInABatch) {
            boolean first = taken % bidsInABatch == 0;
            double stake = census.stake(heldCents[account] + depositCents, entries[account] + 1, 0);
            int weight = first ? Allotment.FIRST_ENTRYS_WEIGHT : 1;
            int price = depositCents == 0 ? weight : changeRoom.price(account, weight, stake, free);
            if (free <= 0 || !room.take(account, fundsCents[account] > 0, stake, price, free, census.accounts())) {
                return false;
            }
            if (depositCents > 0) {
                changeRoom.add(account, weight, stake);
            }
            taken++;
            free -= bidsInABatch == 1 ? 3 : first ? 2 : 1;
            return true;
        }

        void beginAnotherAuction() {
            room = new Room(CAPACITY, rooms);
            changeRoom = new ChangeRoom(CAPACITY, QUORUM, rooms, 1, () -> firstBidsToCome);
        }

        /** A withdrawal of a line that holds nothing. */
        boolean guard(int account) {
            boolean taken = take(account, 0, 1_000);
            if (!taken && changeRoom.takeForGuard(account, 1, free)) {
                free--;
                return true;
            }
            return taken;
        }

        boolean change(int account, boolean isWithdrawal) {
            return change(account, isWithdrawal, 1);
        }

        boolean change(int account, boolean isWithdrawal, int weight) {
            int funded = heldCents[account] > 0 ? entries[account] : 0;
            double stake = census.stake(heldCents[account], entries[account], 0);
            int forChanges = free + Proposer.SPARE_ROOM / 2;
            boolean taken = room.take(account, true, stake, weight, free, census.accounts())
                    || (forChanges > 0 && changeRoom.take(account, funded, stake, isWithdrawal, weight, forChanges));
            free -= taken ? weight : 0;
            return taken;
        }
    }

    @Test
    void aStandardDayFitsWithSevenValidatorsDown() {
        begin(14, STANDARD_BIDS, 0);
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
        assertThat(busyAnswers).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {21, 15, 14})
    void soDoesADayWhoseFirstFifthComesOneBidToABatch(int validators) {
        begin(validators, STANDARD_BIDS, 0);
        assertThat(refusedOf(STANDARD_BIDS - BIDS_IN_THE_RUSH, 1)).isZero();
        assertThat(refusedOf(BIDS_IN_THE_RUSH, BIDS_IN_A_BATCH)).isZero();
    }

    @Test
    void aQuarterOfAMillionBidsASecondFitForTenSeconds() {
        begin(VALIDATORS, 2_500_000, 0);
        assertThat(refusedOf(2_500_000, 120)).isZero();
    }

    /** Six validators that fill their lanes leave fifteen. */
    @ParameterizedTest
    @CsvSource({"21, 0, 1000", "21, 1, 1000", "21, 1000000000000000, 1000", "21, 1, 1", "15, 1000000000000000, 1000"})
    void aHundredGreedyAccountsLeaveRoomForAStandardDay(int validators, long greedyCents, int bidsInABatch) {
        begin(validators, STANDARD_BIDS, greedyCents);
        takeAllThereIs(GREEDY, 0, bidsInABatch);
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"21, 1", "21, 100", "15, 1"})
    void soDoGreedyAccountsThatBidInEightAuctions(int validators, int accounts) {
        begin(validators, STANDARD_BIDS, 1);
        for (int auction = 1; auction <= 8; auction++) {
            up.forEach(OwnLanes::beginAnotherAuction);
            takeAllThereIs(accounts, 0, 1_000);
        }
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"15, 1, 1", "21, 8, 1", "15, 8, 0"})
    void soDoAHundredThatAlsoWithdrawEmptyLines(int validators, int auctions, long greedyCents) {
        begin(validators, STANDARD_BIDS, greedyCents);
        for (int auction = 1; auction <= auctions; auction++) {
            up.forEach(OwnLanes::beginAnotherAuction);
            takeAllThereIs(GREEDY, 0, 1_000);
            for (int account = TRADERS; account < TRADERS + GREEDY; account++) {
                for (OwnLanes lanes : up) {
                    while (lanes.guard(account)) {
                        entries[account]++;
                    }
                }
            }
        }
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
    }

    @Test
    void anAccountThatHasUsedItsRoomInOneAuctionCanStillBidInTheNextAndGetsItAllBackAtTheEnd() {
        begin(VALIDATORS, STANDARD_BIDS, 1);
        takeAllThereIs(1, 0, 1_000);
        int taken = entries[TRADERS];
        List<Room> first = up.stream().map(lanes -> lanes.room).toList();
        up.forEach(OwnLanes::beginAnotherAuction);
        assertThat(place(TRADERS, 0, 1)).isTrue();

        first.forEach(Room::release);
        takeAllThereIs(1, 0, 1_000);
        assertThat(entries[TRADERS]).isGreaterThan(taken * 19 / 10);
    }

    @Test
    void aHundredThatPutDownRealDepositsStillLeaveEveryAccountItsFirstBids() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, DEPOSIT_CENTS, 1_000);
        for (int bid = 0; bid < 15 * TRADERS; bid++) {
            assertThat(place(bid % TRADERS, DEPOSIT_CENTS, BIDS_IN_A_BATCH)).isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "a hundred accounts with refundable deposits can use up the room that large traders need",
            withExceptions = AssertionError.class)
    void aHundredWithLargeDepositsLeaveRoomForTheBusiestTrader() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, 100 * DEPOSIT_CENTS, 1_000);
        for (int bid = 0; bid < STANDARD_BIDS / 20; bid++) {
            assertThat(place(0, DEPOSIT_CENTS, 1_000)).isTrue();
        }
    }

    /** In the rush a trader has no time to look for the last validators that have room. */
    @Test
    void withSixLanesFullAndNoUnreservedRoomNoTraderIsSentElsewhereInTheLastSeconds() {
        begin(15, STANDARD_BIDS, 1);
        takeAllThereIs(6, 0, 1_000);
        assertThat(refusedOf(STANDARD_BIDS - BIDS_IN_THE_LAST_SECONDS, BIDS_IN_A_BATCH))
                .isZero();
        up.forEach(lanes -> lanes.room.closeIsNear(true));
        busyAnswers = 0;
        assertThat(refusedOf(BIDS_IN_THE_LAST_SECONDS, BIDS_IN_A_BATCH)).isZero();
        assertThat(busyAnswers).isZero();
    }

    @ParameterizedTest
    @CsvSource({"21, 100", "15, 1000"})
    void aRichHundredInTheLastSecondsCostOnlyTheBusiestTradersAnyBid(int validators, int busiest) {
        begin(validators, STANDARD_BIDS, Long.MAX_VALUE);
        refusedOf(STANDARD_BIDS - BIDS_IN_THE_LAST_SECONDS, BIDS_IN_A_BATCH);
        up.forEach(lanes -> lanes.room.closeIsNear(true));
        takeAllThereIs(GREEDY, 1_000 * DEPOSIT_CENTS, 1_000);
        refusedOf(BIDS_IN_THE_LAST_SECONDS, BIDS_IN_A_BATCH);
        assertThat(refused.length()).isLessThan(busiest);
    }

    @Test
    void oneAccountThatPutsDownRealDepositsAndCopiesEveryBidLeavesRoomForAStandardDay() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(1, DEPOSIT_CENTS, 1_000);
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
    }

    /** No shard holds 75,000 bids for each of two hundred accounts, and nothing tells the honest hundred from the others. */
    @ParameterizedTest
    @CsvSource({"21, 100", "15, 1000"})
    void aHundredWithAllTheMoneyInTheWorldCostOnlyTheBusiestTradersAnyBid(int validators, int busiest) {
        begin(validators, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, 1_000 * DEPOSIT_CENTS, 1_000);
        refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH);
        assertThat(refused.length()).isLessThan(busiest);
        assertThat(entries[0]).isGreaterThan(2_000);
    }

    @Test
    void aHundredThatPutDownLessForEachBidCannotUseUpTheLargeTradersRoom() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, DEPOSIT_CENTS / 10, 1_000);
        for (int bid = 0; bid < STANDARD_BIDS / 20; bid++) {
            assertThat(place(0, DEPOSIT_CENTS, 1_000)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, DEPOSIT_CENTS})
    void aFundedTraderGetsAllItsBidsInAfterAStandardDay(long depositCents) {
        begin(VALIDATORS, STANDARD_BIDS, ShardLimits.ENTRIES_PER_ACCOUNT * DEPOSIT_CENTS);
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
        for (int bid = 0; bid < ShardLimits.ENTRIES_PER_ACCOUNT; bid++) {
            assertThat(place(TRADERS, depositCents, 1_000)).isTrue();
        }
    }

    @Test
    void afterAStandardDayTheBusiestTraderCanLowerAndThenWithdrawEveryBid() {
        begin(14, STANDARD_BIDS, 0);
        refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH);
        for (int bid = 0; bid < entries[0]; bid++) {
            assertThat(up.stream().anyMatch(lanes -> lanes.change(0, false))).isTrue();
        }
        assertThat(changeAllItMay(0, true)).isGreaterThan(entries[0]);
    }

    @Test
    void nobodyCanUseUpTheRoomForTheWithdrawalsOfSmallDeposits() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        while (place(0, 1, 1_000)) {}
        takeAllThereIs(GREEDY, 1_000 * DEPOSIT_CENTS, 1_000);
        IntStream.range(TRADERS, TRADERS + GREEDY).forEach(account -> changeAllItMay(account, true));
        changeAllItMay(0, false);
        up = up.subList(0, 14);
        assertThat(changeAllItMay(0, true)).isGreaterThan(entries[0] * 14 / VALIDATORS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 75_000})
    void norWhenTheValidatorsThatTookThoseBidsAreGone(int bids) {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        while (entries[0] < bids && place(0, 1, 1_000)) {}
        takeAllThereIs(GREEDY, 1_000 * DEPOSIT_CENTS, 1_000);
        IntStream.range(TRADERS, TRADERS + GREEDY).forEach(account -> changeAllItMay(account, true));
        changeAllItMay(0, false);
        up = up.subList(VALIDATORS - QUORUM, VALIDATORS);
        assertThat(changeAllItMay(0, true)).isGreaterThan(entries[0]);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, DEPOSIT_CENTS})
    void aTraderThatHasUsedItsRoomCanLowerItsBidsAndWithdrawThemOneByOneWithSevenGone(long depositCents) {
        begin(VALIDATORS, STANDARD_BIDS, 1);
        takeAllThereIs(10, 0, 1_000);
        while (entries[0] < 30_000 && place(0, depositCents, 1_000)) {}
        for (OwnLanes lanes : up) {
            while (lanes.room.take(0, true, 1_000, 1, lanes.free, census.accounts())) {}
        }
        for (int bid = 0; bid < entries[0]; bid++) {
            assertThat(change(0, false, 1)).isTrue();
        }
        up = up.subList(VALIDATORS - QUORUM, VALIDATORS);
        for (int bid = 0; bid < entries[0]; bid++) {
            assertThat(change(0, true, Allotment.FIRST_ENTRYS_WEIGHT)).isTrue();
        }
    }

    /** The day takes nine twentieths of them, and the busiest traders come last. */
    @ParameterizedTest
    @CsvSource({"21, 1500000", "14, 1000000"})
    void everyBidCanBeWithdrawnFromLanesThatAreNearlyHalfFull(int validators, int bids) {
        begin(validators, bids, 0);
        assertThat(refusedOf(bids, BIDS_IN_A_BATCH)).isZero();
        assertThat(leftStanding()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 10, 20})
    void aFewLargeTradersThatHaveTakenUpToAThirdCanWithdrawItAll(int traders) {
        begin(VALIDATORS, STANDARD_BIDS, 0);
        int left = ShardLimits.ENTRIES_PER_SHARD / 3;
        for (int trader = 0; trader < traders; trader++) {
            while (left > 0 && place(trader, 1_000 * DEPOSIT_CENTS, 1_000)) {
                left--;
            }
        }
        assertThat(leftStanding()).isZero();
    }

    /** Withdrawals in twelves take a twelfth more than their bids did, so 47% is all that any rule could allow. */
    @ParameterizedTest
    @CsvSource({"20, true", "100, true", "100, false"})
    void largeTradersCanWithdrawItAllFromLanesThatAreNearlyHalfFullIfNoFirstBidsAreStillToCome(
            int traders, boolean othersHaveBid) {
        begin(VALIDATORS, STANDARD_BIDS, 0);
        if (othersHaveBid) {
            IntStream.range(0, FirstBids.OF_AN_ACCOUNT * TRADERS)
                    .forEach(bid -> place(bid % TRADERS, DEPOSIT_CENTS, BIDS_IN_A_BATCH));
        } else {
            // As in a shard that has no other accounts.
            firstBidsToCome = FirstBids.OF_AN_ACCOUNT * traders;
        }
        int left = ShardLimits.ENTRIES_PER_SHARD * 47 / 100
                - up.stream()
                        .mapToInt(lanes -> CAPACITY - Proposer.SPARE_ROOM - lanes.free)
                        .sum();
        for (int trader = 0; trader < traders; trader++) {
            while (left > 0 && place(trader, 1_000 * DEPOSIT_CENTS, 1_000)) {
                left--;
            }
        }
        assertThat(left).isLessThan(ShardLimits.ENTRIES_PER_SHARD / 40);
        assertThat(leftStanding()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2, true"})
    void withdrawalsLeaveRoomForTheFirstBidsOfAnEarlierAuctionOnly(long otherCloseNs, boolean isTaken) {
        Rooms rooms = new Rooms();
        ChangeRoom room = new ChangeRoom(CAPACITY, QUORUM, rooms, 1, () -> 0);
        var _ = new ChangeRoom(CAPACITY, QUORUM, rooms, otherCloseNs, () -> firstBidsToCome);
        int bids = ShardLimits.ENTRIES_PER_SHARD;
        IntStream.range(0, CAPACITY / 4).forEach(_ -> room.take(0, bids, 1, true, 1, CAPACITY));

        assertThat(room.take(0, bids, 1, true, 1, CAPACITY / 8)).isEqualTo(isTaken);
    }

    @Test
    void aRichHundredThatChangeAllTheyMayStillLeaveEveryAccountItsFirstBids() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, 1_000 * DEPOSIT_CENTS, 1_000);
        IntStream.range(TRADERS, TRADERS + GREEDY).forEach(account -> changeAllItMay(account, true));
        for (int bid = 0; bid < 15 * TRADERS; bid++) {
            assertThat(place(bid % TRADERS, DEPOSIT_CENTS, BIDS_IN_A_BATCH)).isTrue();
        }
    }

    @Test
    void aHundredWithSmallDepositsThatChangeAllTheyMayLeaveRoomForAStandardDay() {
        begin(VALIDATORS, STANDARD_BIDS, Long.MAX_VALUE);
        takeAllThereIs(GREEDY, 1, 1_000);
        IntStream.range(TRADERS, TRADERS + GREEDY).forEach(account -> changeAllItMay(account, true));
        assertThat(refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH)).isZero();
    }

    @Test
    void withSevenDownTheBusiestTraderCanPlaceLowerAndWithdrawItsBidsThoughItsDepositsAreSmall() {
        begin(14, STANDARD_BIDS, 0);
        for (int bid = 0; bid < STANDARD_BIDS / 20; bid++) {
            assertThat(place(0, 1, BIDS_IN_A_BATCH)).isTrue();
        }
        assertThat(changeAllItMay(0, false)).isGreaterThan(entries[0]);
        assertThat(changeAllItMay(0, true)).isGreaterThan(entries[0]);
    }

    @Test
    void aShardThatIsFullOfBidsStillTakesWithdrawals() {
        begin(14, STANDARD_BIDS, 0);
        assertThat(refusedOf(2 * STANDARD_BIDS, BIDS_IN_A_BATCH)).isPositive();
        assertThat(changeAllItMay(100, true)).isGreaterThan(entries[100]);
    }

    @Test
    @ExpectedToFail(
            value = "a shard that is more than half full has no memory for a withdrawal of every bid",
            withExceptions = AssertionError.class)
    void everyBidOfAStandardDayCanBeWithdrawnWithSevenValidatorsDown() {
        begin(14, STANDARD_BIDS, 0);
        refusedOf(STANDARD_BIDS, BIDS_IN_A_BATCH);
        assertThat(leftStanding()).isZero();
    }

    /** Each of nine accounts has the funds for 10,000 bids, so the median says nothing against any of them. */
    @Test
    void inAShardOfFewAccountsAllCanBidRepriceAndWithdrawAsLargeTraders() {
        long[] funds = new long[9];
        Arrays.fill(funds, 10_000 * DEPOSIT_CENTS);
        Census few = Census.of(funds, 260_000);
        assertThat(few.stake(10_000 * DEPOSIT_CENTS, 20_000, 0)).isGreaterThan(1);
        assertThat(few.stake(DEPOSIT_CENTS, 30_000, DEPOSIT_CENTS)).isGreaterThan(1);
        assertThat(few.stake(0, 1, 0)).isZero();
    }

    /** The busiest trader sends a twentieth of the bids, and each has the funds for its part. */
    private void begin(int validators, int bids, long greedyCents) {
        up = Stream.generate(OwnLanes::new).limit(validators).toList();
        double sum = 0;
        for (int trader = 0; trader < TRADERS; trader++) {
            sum += Math.pow(trader + 1, -0.89);
            shareUpTo[trader] = sum;
        }
        for (int trader = 0; trader < TRADERS; trader++) {
            shareUpTo[trader] /= sum;
            fundsCents[trader] = (long) (DEPOSIT_CENTS * bids * Math.pow(trader + 1, -0.89) / sum);
        }
        Arrays.fill(fundsCents, TRADERS, fundsCents.length, greedyCents);
        census = Census.of(fundsCents, ShardLimits.ENTRIES_PER_SHARD);
    }

    private int refusedOf(int bids, int bidsInABatch) {
        int lost = 0;
        for (int bid = 0; bid < bids; bid++) {
            int trader = Math.min(TRADERS - 1, Math.abs(Arrays.binarySearch(shareUpTo, random.nextDouble()) + 1));
            if (!place(trader, DEPOSIT_CENTS, bidsInABatch)) {
                refused.set(trader);
                lost++;
            }
        }
        return lost;
    }

    /** A client that is refused goes on to the next of its validators, and then to the others. */
    private boolean place(int account, long depositCents, int bidsInABatch) {
        int start = random.nextInt(CONNECTIONS);
        for (int tried = 0; tried < up.size(); tried++) {
            int choice = tried < CONNECTIONS ? (start + tried) % CONNECTIONS : tried;
            OwnLanes lanes = up.get((CONNECTIONS * account + choice) % up.size());
            if (lanes.take(account, depositCents, bidsInABatch)) {
                firstBidsToCome -= account < TRADERS && entries[account] < FirstBids.OF_AN_ACCOUNT ? 1 : 0;
                entries[account]++;
                heldCents[account] += depositCents;
                return true;
            }
            busyAnswers++;
        }
        return false;
    }

    private boolean change(int account, boolean isWithdrawal, int weight) {
        for (int tried = 0; tried < up.size(); tried++) {
            if (up.get((CONNECTIONS * account + tried) % up.size()).change(account, isWithdrawal, weight)) {
                return true;
            }
        }
        return false;
    }

    /** Once every trader has tried to withdraw all its bids. */
    private int leftStanding() {
        int standing = 0;
        for (int trader = TRADERS - 1; trader >= 0; trader--) {
            for (int bid = 0; bid < entries[trader]; bid++) {
                standing += change(trader, true, random.nextInt(BIDS_IN_A_BATCH) == 0 ? 2 : 1) ? 0 : 1;
            }
        }
        return standing;
    }

    private int changeAllItMay(int account, boolean isWithdrawal) {
        int changes = 0;
        for (OwnLanes lanes : up) {
            while (lanes.change(account, isWithdrawal)) {
                changes++;
            }
        }
        return changes;
    }

    /** Each sends every bid to all validators at once, until none takes any. */
    private void takeAllThereIs(int accounts, long depositCents, int bidsInABatch) {
        for (boolean taken = true; taken; ) {
            taken = false;
            for (int account = TRADERS; account < TRADERS + accounts; account++) {
                boolean counts = false;
                for (OwnLanes lanes : up) {
                    counts |= lanes.take(account, depositCents, bidsInABatch);
                }
                entries[account] += counts ? 1 : 0;
                heldCents[account] += counts ? depositCents : 0;
                taken |= counts;
            }
        }
    }
}
