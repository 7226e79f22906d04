package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.Change;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.protocol.tally.MadeUpDay.Ranked;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RulesTest {
    private static final long[] FUNDS = {100, 10, 40, 25, 400, 3000};
    private static final long[] REVISIONS = {0, 1, 2, (1L << 32) + 1, Change.MAX_REVISION};
    private static final int LOTS = 4;
    private static final MadeUpDay DAY = new MadeUpDay(1, LOTS, FUNDS);
    private static final Certificate UNSIGNED = new Certificate(List.of());

    private final SplittableRandom random = new SplittableRandom(5);

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false", "3, false"})
    void randomDaysReadAsTheNaiveModelSays(int shards, boolean listedSinceUpgrade) {
        MadeUpDay day = new MadeUpDay(shards, LOTS, FUNDS, listedSinceUpgrade);
        Set<Status> seen = EnumSet.noneOf(Status.class);
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom dice = new SplittableRandom(seed);
            List<Entry> entries = randomEntries(dice, seed % 20 == 0 ? 500 : dice.nextInt(60));
            long[] reserves = dice.longs(LOTS, -1, 9).toArray();
            List<Ranked> ranked = new ArrayList<>();
            List<Revealed> revealed = new ArrayList<>();
            for (int shard = 0; shard < shards; shard++) {
                int home = shard;
                List<Entry> local = entries.stream()
                        .filter(entry -> day.cluster.shardOf(MadeUpDay.name(entry.account())) == home)
                        .toList();
                revealed.add(day.reveal(shard, day.cut(shard, local, 3, 5, dice, ranked::add), 1 + dice.nextInt(7)));
            }
            Result result = Result.merge(
                    day.auction.listing(),
                    reserves,
                    revealed.stream().map(Revealed::tally).toList());
            NaiveRules model = new NaiveRules(ranked, FUNDS, listedSinceUpgrade);
            long[] leftCents = FUNDS.clone();
            for (int lot = 0; lot < LOTS; lot++) {
                List<RevealedRow> rows =
                        RevealedRow.all(lot(result, lot), pages(revealed, lot)).orElseThrow();
                assertThat(rows).as("seed %d", seed).isEqualTo(model.rows(lot, reserves[lot]));
                assertThat(result.lots().get(lot).winner())
                        .isEqualTo(rows.stream()
                                .filter(row -> row.status() == Status.WON)
                                .map(row -> new Offer(
                                        row.slot(),
                                        row.account(),
                                        row.amount().orElseThrow(),
                                        model.tieRank(row.slot())))
                                .findAny());
                rows.forEach(row -> seen.add(row.status()));
                for (int account = 0; account < FUNDS.length; account++) {
                    leftCents[account] -= standingCents(rows, account);
                }
            }
            assertThat(LongStream.of(leftCents)).as("seed %d", seed).allMatch(cents -> cents >= 0);
        }
        assertThat(seen).containsExactly(Status.values());
    }

    @Test
    void aWithdrawnBidTakesNothingFromOneThatStandsUnlessAnEarlierReleaseListedTheAuction() {
        Entry gone = bid(0, 60, 10);
        List<Entry> cut = List.of(gone, bid(0, 60, 20), revised(1, withdrawal(0, gone)));
        assertThat(statuses(DAY, cut)).containsExactly(Status.WITHDRAWN, Status.WON, Status.APPLIED);
        assertThat(statuses(new MadeUpDay(1, LOTS, FUNDS, false), cut))
                .containsExactly(Status.WITHDRAWN, Status.UNFUNDED, Status.APPLIED);
    }

    @Test
    void anAffirmedBidOutlastsEarlierChangesAndKeepsItsRankInATie() {
        Entry kept = bid(0, 60, 20);
        Entry raised = revised(Change.MAX_COUNTED + 1, replacement(kept, 90, 30));
        Entry affirmation =
                revised(Change.MAX_COUNTED + 2, replacement(kept, 60, 0)).affirming(kept);
        Entry rival = bid(4, 60, 20);
        assertThat(statuses(DAY, List.of(kept, rival, affirmation, raised)))
                .containsExactly(Status.WON, Status.LOST, Status.APPLIED, Status.WITHDRAWN);
        Entry again = revised(Change.MAX_COUNTED + 3, replacement(kept, 60, 0)).affirming(kept);
        assertThat(statuses(DAY, List.of(kept, rival, affirmation, raised, again)))
                .containsExactly(Status.WON, Status.LOST, Status.VOID, Status.WITHDRAWN, Status.APPLIED);
    }

    @Test
    void butOneThatHadBeenOutRanksFromItsComeback() {
        Entry kept = bid(0, 60, 20);
        Entry back = revised(Change.MAX_COUNTED + 1, replacement(kept, 60, 0)).affirming(kept);
        Entry again = revised(Change.MAX_COUNTED + 2, replacement(kept, 60, 0)).affirming(kept);
        Entry rival = bid(4, 60, 20);
        for (Entry out : List.of(revised(1, withdrawal(0, kept)), revised(1, replacement(kept, 60, 5)))) {
            assertThat(statuses(kept, out, rival, back, again)).startsWith(Status.LOST);
            assertThat(statuses(kept, out, back, rival, again)).startsWith(Status.WON);
        }
    }

    @Test
    void nothingIsUnfundedInAnyOrderIfTheLastWordsFitTheFunds() {
        Entry gone = bid(0, 100, 30);
        Entry lowered = bid(0, 90, 29);
        Entry last = revised(2, replacement(lowered, 40, 5));
        List<Entry> sealed = List.of(
                gone,
                revised(1, withdrawal(0, gone)),
                lowered,
                revised(1, replacement(lowered, 100, 15)),
                last,
                bid(0, 60, 1));
        assertThat(arrivals(sealed).filter(cut -> cut.size() == sealed.size()).toList())
                .hasSize(720)
                .allSatisfy(cut -> {
                    List<Status> statuses = statuses(DAY, cut);
                    assertThat(statuses).doesNotContain(Status.UNFUNDED);
                    assertThat(statuses.get(cut.indexOf(last))).isEqualTo(Status.WON);
                });
    }

    @Test
    void aBidKeepsItsPlaceInTheFundsThoughItsUnfundedReplacementComesLast() {
        Entry old = bid(0, 50, 9);
        assertThat(statuses(old, bid(0, 50, 1), bid(0, 50, 2), revised(1, replacement(old, 100, 8))))
                .containsExactly(Status.WON, Status.LOST, Status.UNFUNDED, Status.UNFUNDED);
    }

    @Test
    void aReplacementUsesTheOldDepositAndAnUnfundedOneLeavesTheOldBid() {
        Entry old = bid(0, 80, 50);
        assertThat(statuses(old, replacement(old, 100, 40))).containsExactly(Status.WITHDRAWN, Status.WON);
        assertThat(statuses(old, replacement(old, 101, 60))).containsExactly(Status.WON, Status.UNFUNDED);
    }

    @Test
    void ofEqualRevisionsTheFirstStandsEvenAheadOfItsBid() {
        Entry old = bid(0, 80, 50);
        assertThat(statuses(withdrawal(0, old), replacement(old, 10, 5), old, bid(0, 100, 1)))
                .containsExactly(Status.APPLIED, Status.VOID, Status.WITHDRAWN, Status.WON);
    }

    @Test
    void theLatestChangeStandsWhicheverArriveInWhateverOrder() {
        // Each deposit is the account's whole funds.
        Entry old = bid(0, 100, 19);
        List<Entry> sealed = List.of(
                old,
                revised(1, replacement(old, 100, 15)),
                revised(2, withdrawal(0, old)),
                revised(3, replacement(old, 100, 9)),
                revised(40_000, withdrawal(0, old)));
        assertThat(arrivals(sealed).toList()).hasSize(325).allSatisfy(cut -> {
            Entry last = Collections.max(cut, Comparator.comparingInt(sealed::indexOf));
            Status ofLastWithdrawal = cut.stream().allMatch(Entry::withdrawal) ? Status.VOID : Status.APPLIED;
            assertThat(statuses(cut.toArray(Entry[]::new)))
                    .isEqualTo(cut.stream()
                            .map(entry -> entry.equals(last)
                                    ? (entry.withdrawal() ? ofLastWithdrawal : Status.WON)
                                    : (entry.withdrawal() ? Status.VOID : Status.WITHDRAWN))
                            .toList());
        });
    }

    @Test
    void aLateChangeWithoutARevisionDoesNotStand() {
        Entry old = bid(0, 100, 19);
        assertThat(statuses(old, revised(1, replacement(old, 100, 9)), replacement(old, 100, 15)))
                .containsExactly(Status.WITHDRAWN, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void anUnfundedRevisionLeavesTheLatestFundedOne() {
        Entry old = bid(0, 80, 19);
        Entry funded = revised(1, replacement(old, 100, 15));
        Entry unfunded = revised(2, replacement(old, 101, 9));
        assertThat(statuses(old, funded, unfunded)).containsExactly(Status.WITHDRAWN, Status.WON, Status.UNFUNDED);
        assertThat(statuses(unfunded, funded, old)).containsExactly(Status.UNFUNDED, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void equalRevisionsGoByRankThoughTheBidIsMissingAndAHigherOneOverridesThem() {
        Entry missing = bid(0, 80, 50);
        assertThat(statuses(withdrawal(0, missing), replacement(missing, 10, 5)))
                .containsExactly(Status.VOID, Status.VOID);
        assertThat(statuses(replacement(missing, 100, 15), revised(1, replacement(missing, 100, 9))))
                .containsExactly(Status.WITHDRAWN, Status.WON);
    }

    @Test
    @ExpectedToFail(
            value = "a dishonest validator can give a 1.2.0 client a receipt for a second change, which is void",
            withExceptions = AssertionError.class)
    void theLaterOfTwoChangesWithoutRevisionsStands() {
        Entry old = bid(0, 100, 19);
        assertThat(statuses(old, replacement(old, 100, 15), replacement(old, 100, 9)))
                .endsWith(Status.WON);
    }

    @Test
    void nobodyWithdrawsAnothersBid() {
        Entry bid = bid(0, 80, 50);
        assertThat(statuses(bid, withdrawal(1, bid), withdrawal(0, bid).copy(false)))
                .containsExactly(Status.WON, Status.VOID, Status.BAD_SIGNATURE);
    }

    @Test
    void aSpoiledCopyNeitherKillsABidNorLendsItRank() {
        Entry spoiled = bid(0, 50, 50);
        assertThat(statuses(spoiled.copy(false), bid(4, 50, 50), spoiled, spoiled))
                .containsExactly(Status.WON, Status.LOST);
    }

    @Test
    void aBatchThatTheCutRestampsRanksByItsNewStamp() {
        CheckedBatch first = alone(bid(4, 50, 50), 1, 20);
        Entry twin = bid(5, 50, 50);
        Register register = new Register(LOTS, 7).add(List.of(first, alone(twin, 2, 30)));
        register.add(List.of(first, alone(twin, 2, 10)));

        HashedPages pages = new Paging(new Standings(register, DAY.auction, 0)).hash(0, 1);
        Tally tally = new Revealed(DAY.auction.id(), List.of(pages.open(_ -> new long[] {50}))).tally();
        assertThat(tally.rows(0)).isEqualTo(2);
        assertThat(tally.best(0).orElseThrow().slot()).isEqualTo(twin.slot());
        assertThat(tally.best(0).orElseThrow().rank().stampNs()).isEqualTo(10);
    }

    @Test
    void aStrangersSlotCountsAtItsEarliestCopyThoughALaterOneVerifies() {
        Entry strangers = bid(FUNDS.length, 5, 5);
        Revealed revealed = reveal(List.of(strangers.copy(false), bid(4, 5, 5), strangers));
        assertThat(revealed.page(0).page().rows())
                .extracting(Page.Row::standing)
                .containsExactly(Standing.BAD_SIGNATURE, Standing.FUNDED);
    }

    @Test
    void anEntryInTheWrongShardIsNotWellSigned() {
        MadeUpDay day = new MadeUpDay(2, LOTS, FUNDS);
        int wrong = 1 - day.cluster.shardOf(MadeUpDay.name(0));
        Revealed revealed = day.reveal(wrong, day.cut(wrong, List.of(bid(0, 5, 5)), 1, 1, random, _ -> {}), 1);
        assertThat(revealed.page(0).page().rows())
                .extracting(Page.Row::standing)
                .containsExactly(Standing.BAD_SIGNATURE);
    }

    @Test
    void aReaderNoticesAPageThatIsMissingRepeatedChangedOrAnotherLots() {
        Revealed revealed =
                reveal(Stream.generate(() -> bid(5, 10, 3)).limit(3 * Page.ROWS).toList());
        ProvedLot lot = lot(result(revealed), 0);
        ProvedPage first = revealed.page(0);
        ProvedPage second = revealed.page(1);
        ProvedPage third = revealed.page(2);
        byte[] raised = third.amounts().clone();
        raised[Long.BYTES - 1]++;

        assertThat(RevealedRow.all(lot, List.of(third, first, second)).orElseThrow())
                .hasSize(3 * Page.ROWS);
        assertThat(RevealedRow.all(lot, List.of(first, second))).isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, revealed.page(1))))
                .isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, new ProvedPage(third.page(), raised, third.path()))))
                .isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, third, revealed.page(3))))
                .isEmpty();
        assertThat(lot.verify(DAY.cluster, DAY.auction.id()))
                .as("with no signatures")
                .isFalse();
    }

    @Test
    void everySlotIsProvedByItsOwnPageAndLotOnly() {
        List<Entry> entries = randomEntries(random, 600);
        Revealed revealed = reveal(entries);
        Result result = result(revealed);
        for (Entry entry : entries) {
            ProvedPage page = revealed.page(revealed.leafOf(entry.slot()).orElseThrow());
            assertThat(new ProvedRow(lot(result, entry.lot()), page).under(result.summary(), entry.slot()))
                    .isPresent();
            assertThat(new ProvedRow(lot(result, (entry.lot() + 1) % LOTS), page).under(result.summary(), entry.slot()))
                    .isEmpty();
        }
        assertThat(revealed.leafOf(MadeUpDay.slot(random))).isEmpty();
    }

    private static List<Entry> randomEntries(SplittableRandom dice, int count) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < count) {
            int kind = entries.isEmpty() ? 9 : dice.nextInt(10);
            Optional<Entry> other = entries.stream()
                    .skip(dice.nextInt(Math.max(1, entries.size())))
                    .findFirst();
            boolean signed = dice.nextInt(8) > 0;
            if (kind == 0) {
                entries.add(other.orElseThrow().copy(signed));
                continue;
            }
            Optional<Digest> names = other.filter(_ -> kind <= 4)
                    .map(old -> old.replaces().filter(_ -> dice.nextBoolean()).orElse(old.slot()));
            int account = names.isPresent() && dice.nextInt(6) > 0
                    ? other.orElseThrow().account()
                    : dice.nextInt(FUNDS.length + 1);
            boolean withdrawal = kind == 1;
            entries.add(new Entry(
                    account,
                    dice.nextInt(LOTS),
                    withdrawal ? 0 : dice.nextInt(20),
                    withdrawal ? -1 : dice.nextInt(-1, 10),
                    names,
                    names.isPresent() ? REVISIONS[dice.nextInt(REVISIONS.length)] : 0,
                    withdrawal,
                    signed,
                    MadeUpDay.slot(dice)));
            if (kind == 2 && Change.isDate(entries.getLast().revision())) {
                entries.add(entries.removeLast().affirming(other.orElseThrow()));
            }
        }
        Collections.shuffle(entries, dice);
        return entries.subList(0, count - count / 10);
    }

    private static CheckedBatch alone(Entry entry, int owner, long stampNs) {
        BatchHeader header = new BatchHeader(
                DAY.auction.id(),
                0,
                new LaneId(owner, 1),
                1,
                0,
                1,
                Digest.ZERO,
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        return MadeUpDay.batch(header, stampNs, List.of(entry));
    }

    private Entry bid(int account, long deposit, long amount) {
        return new Entry(account, 0, deposit, amount, Optional.empty(), 0, false, true, MadeUpDay.slot(random));
    }

    private Entry replacement(Entry old, long deposit, long amount) {
        return new Entry(
                old.account(), 0, deposit, amount, Optional.of(old.slot()), 0, false, true, MadeUpDay.slot(random));
    }

    private Entry withdrawal(int account, Entry old) {
        return new Entry(account, 0, 0, -1, Optional.of(old.slot()), 0, true, true, MadeUpDay.slot(random));
    }

    private static Entry revised(int revision, Entry change) {
        return new Entry(
                change.account(),
                0,
                change.deposit(),
                change.amount(),
                change.replaces(),
                revision,
                change.withdrawal(),
                true,
                change.slot());
    }

    /** Every order of every choice of these. */
    private static Stream<List<Entry>> arrivals(List<Entry> entries) {
        return entries.stream()
                .flatMap(first -> Stream.concat(
                                Stream.of(List.<Entry>of()),
                                arrivals(entries.stream()
                                        .filter(other -> !other.equals(first))
                                        .toList()))
                        .map(rest ->
                                Stream.concat(Stream.of(first), rest.stream()).toList()));
    }

    private List<Status> statuses(Entry... inRankOrder) {
        return statuses(DAY, List.of(inRankOrder));
    }

    private static long standingCents(List<RevealedRow> rows, int account) {
        Set<Status> standing = EnumSet.of(Status.WON, Status.LOST, Status.OVER_DEPOSIT, Status.UNOPENABLE);
        return rows.stream()
                .filter(row -> row.account().equals(MadeUpDay.name(account)) && standing.contains(row.status()))
                .mapToLong(row -> row.deposit().cents())
                .sum();
    }

    private List<Status> statuses(MadeUpDay day, List<Entry> inRankOrder) {
        Revealed revealed = day.reveal(0, day.cut(0, inRankOrder, 1, 3, random, _ -> {}), 2);
        return revealed.page(0).rows(result(revealed).lots().getFirst()).stream()
                .map(RevealedRow::status)
                .toList();
    }

    private Revealed reveal(List<Entry> inRankOrder) {
        return DAY.reveal(0, DAY.cut(0, inRankOrder, 1, 3, random, _ -> {}), 2);
    }

    private static Result result(Revealed revealed) {
        return Result.merge(DAY.auction.listing(), new long[LOTS], List.of(revealed.tally()));
    }

    private static ProvedLot lot(Result result, int lot) {
        return new ProvedLot(
                result.summary(),
                UNSIGNED,
                result.lots().get(lot),
                result.tree().path(lot));
    }

    private static List<ProvedPage> pages(List<Revealed> shards, int lot) {
        return shards.stream()
                .flatMap(shard -> IntStream.range(shard.firstLeaf(lot), shard.firstLeaf(lot + 1))
                        .mapToObj(shard::page))
                .toList();
    }
}
