package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The funds that a {@link Book} holds for bids with marks, in an auction of {@link Edition#V5}. */
class MarksTest {
    private static final VerifyingKey KEY = ACCOUNT.key().verifyingKey();

    private final Random random = new Random(1);
    private final Book book = BookTest.emptyBook(1);

    @Test
    void inAnyOrderItHoldsWhatTheRulesLeaveStanding() {
        List<Entries> pool = pool(false);
        for (int round = 0; round < 2_000; round++) {
            Collections.shuffle(pool, random);
            holdsWhatStands(pool.subList(0, 8));
        }
    }

    @Test
    void aBidWithNoMarkIsFreedByTheMarkThatItTookOver() {
        List<Entries> pool = pool(true);
        for (int round = 0; round < 2_000; round++) {
            Collections.shuffle(pool, random);
            NavigableMap<Long, Entries> inOrder = new TreeMap<>();
            pool.subList(0, 8).forEach(entry -> inOrder.put(entry.revision(0), entry));
            holdsWhatStands(List.copyOf(inOrder.values()));
        }
    }

    @Test
    void itIsHeldAgainIfALateEntryShowsThatItTookOverNone() {
        holdsWhatStands(List.of(seal(bid(1, 1, 7)), seal(bid(1, 3, 0)), byMark(2, 4, 7), seal(withdrawal(1, 2, 0))));
    }

    @Test
    void orThatItsMarkHadBeenEndedFromAnotherLine() {
        holdsWhatStands(List.of(seal(bid(1, 1, 7)), seal(bid(1, 3, 0)), byMark(2, 4, 7), byMark(2, 2, 7)));
    }

    @Test
    void inNoOrderDoesItHoldTooLittleForBidsWithNoMark() {
        List<Entries> pool = pool(true);
        for (int round = 0; round < 20_000; round++) {
            Collections.shuffle(pool, random);
            Book fresh = BookTest.emptyBook(1);
            for (int at = 0; at < 8; at++) {
                fresh.count(slot(pool.get(at)), pool.get(at), 0);
                assertThat(fresh.heldCents(KEY)).isGreaterThanOrEqualTo(standingCents(pool.subList(0, at + 1)));
            }
        }
    }

    @Test
    void itHoldsEnoughWhicheverDoubtsAndConditionsCount() {
        List<Entries> pool = pool(false);
        IntStream.range(0, 40)
                .forEach(i -> pool.add(seal(
                        bid(1 + i % 3, 1 + i % 7, 1 + i % 2),
                        new Scope.Conditional(Revision.FIRST_DATE + i % 7 / 2, i % 5 == 0))));
        IntStream.range(0, 30)
                .forEach(i -> pool.add(seal(
                        (i % 2 == 0 ? bid(1 + i % 3, 5 + i % 5, 0) : withdrawal(1 + i % 3, 5 + i % 5, 0)),
                        new Scope.Conditional(Revision.FIRST_DATE + 2 + i % 4 / 2 * 2L, false))));
        for (int round = 0; round < 2_000; round++) {
            Collections.shuffle(pool, random);
            Book fresh = BookTest.emptyBook(round);
            StringBuilder story = new StringBuilder();
            List<Entries> cut = new ArrayList<>();
            for (Entries entry : pool.subList(0, 8)) {
                boolean isCertain = random.nextBoolean();
                if (isCertain) {
                    fresh.count(slot(entry), entry, 0);
                } else {
                    fresh.hold(slot(entry), entry, 0);
                }
                if (isCertain || random.nextBoolean()) {
                    cut.add(entry);
                }
                story.append("%n%s: line %s at %d, mark %d, %d cents, %s"
                        .formatted(
                                isCertain ? "certain" : "in doubt",
                                entry.line(0, slot(entry)),
                                entry.revision(0),
                                entry.mark(0),
                                entry.depositCents(0),
                                entry.scope(0)));
                assertThat(fresh.heldCents(KEY)).as(story::toString).isGreaterThanOrEqualTo(standingCents(cut));
            }
        }
    }

    @Test
    void aConditionalChangeHoldsItsDepositOnlyIfItStandsInWhateverOrderItComes() {
        for (long mark : List.of(0L, 7L)) {
            Entries seen = seal(bid(1, 2, mark));
            Scope.Conditional condition = new Scope.Conditional(seen.revision(0), false);
            Entries change = seal(bid(1, 6, mark), condition);
            for (Entries between : List.of(
                    seal(bid(2, 4, 9)),
                    seal(bid(1, 4, 9)),
                    seal(bid(2, 4, 7)),
                    seal(withdrawal(1, 4, 0)),
                    seal(withdrawal(2, 3, 0).with(Scope.SWEEP)),
                    byMark(2, 4, 7))) {
                List<Entries> all = new ArrayList<>(List.of(seen, change, between));
                for (int round = 0; round < 30; round++) {
                    Collections.shuffle(all, random);
                    holdsWhatStands(all);
                }
            }
        }
    }

    @Test
    void aConditionalWithdrawalThatStandsFreesItsBid() {
        Entries seen = seal(bid(1, 2, 0));

        holdsWhatStands(List.of(seen, seal(withdrawal(1, 4, 0), new Scope.Conditional(seen.revision(0), false))));
    }

    @Test
    void soDoesOneThatFollowsAnotherChange() {
        Entries seen = seal(bid(1, 2, 0));
        Scope.Conditional condition = new Scope.Conditional(seen.revision(0), false);

        holdsWhatStands(List.of(seen, seal(bid(1, 3, 0), condition), seal(withdrawal(1, 4, 0), condition)));
    }

    @Test
    void ofSeveralPricesFromOneOutageOnlyTheLastHolds() {
        Entries seen = seal(bid(1, 2, 7, 500));
        Scope.Conditional condition = new Scope.Conditional(seen.revision(0), false);
        List<Entries> all = new ArrayList<>(List.of(
                seen,
                seal(bid(1, 3, 7, 900), condition),
                seal(bid(1, 4, 7, 300), condition),
                seal(bid(1, 5, 7, 100), condition)));
        for (int round = 0; round < 50; round++) {
            Collections.shuffle(all, random);
            holdsWhatStands(all);
        }
    }

    @Test
    void aBidThatWasWithdrawnAndPlacedAgainOnConditionHoldsOnlyItsOwnDeposit() {
        Entries seen = seal(bid(1, 2, 7, 500));

        holdsWhatStands(List.of(
                seen,
                seal(bid(1, 3, 7, 900), new Scope.Conditional(seen.revision(0), false)),
                byMark(1, 4, 7),
                seal(bid(1, 5, 7, 100), new Scope.Conditional(seen.revision(0), true))));
    }

    @Test
    void aWithdrawalByMarkHasTheRoomOfAWithdrawalOnlyWhileItsBidStands() {
        count(seal(bid(1, 1, 8)));
        count(seal(bid(2, 2, 7), new Scope.Conditional(0, false)));
        Entries first = byMark(1, 3, 7);
        Entries second = byMark(1, 4, 7);
        assertThat(book.effect(slot(first), first, 0).kind()).isEqualTo(Book.Kind.WITHDRAWAL);
        count(first);
        assertThat(book.effect(slot(second), second, 0).kind()).isEqualTo(Book.Kind.GUARD);
        assertThat(book.heldCents(KEY)).isEqualTo(bid(1, 1, 8).deposit().cents());
    }

    @Test
    void aBidThatMovesFromLineToLineLeavesNoWalk() {
        for (int line = 1; line < 200; line++) {
            count(seal(bid(line, line, 7)));
            assertThat(book.walks().isEmpty()).isTrue();
            assertThat(book.heldCents(KEY))
                    .isEqualTo(bid(line, line, 7).deposit().cents());
        }
    }

    @Test
    void aSetFreesItsMarksOtherLinesOnceItIsCommitted() {
        count(seal(bid(1, 1, 7)));
        Sealer.SealedSet set = Batches.SEALER.sealSet(List.of(bid(2, 2, 7)), random);
        count(set.members());
        assertThat(book.heldCents(KEY)).isEqualTo(bid(1, 1, 7).deposit().cents());
        count(set.commit());
        assertThat(book.heldCents(KEY)).isEqualTo(bid(2, 2, 7).deposit().cents());
    }

    @ParameterizedTest
    @EnumSource(names = {"V4", "V6"})
    void underOtherRulesAMarkFreesNothing(Edition rules) {
        Book other = BookTest.emptyBook(rules, 1);
        List<Entries> both = List.of(seal(bid(1, 1, 7)), seal(bid(2, 2, 7)));
        both.forEach(entry -> other.count(slot(entry), entry, 0));
        assertThat(other.heldCents(KEY))
                .isEqualTo(
                        both.stream().mapToLong(entry -> entry.depositCents(0)).sum());
    }

    private void count(Entries entry) {
        book.count(slot(entry), entry, 0);
    }

    private static void holdsWhatStands(List<Entries> entries) {
        Book fresh = BookTest.emptyBook(1);
        for (int at = 0; at < entries.size(); at++) {
            fresh.count(slot(entries.get(at)), entries.get(at), 0);
            assertThat(fresh.heldCents(KEY)).isEqualTo(standingCents(entries.subList(0, at + 1)));
        }
    }

    private List<Entries> pool(boolean withBareBids) {
        List<Entries> pool = new ArrayList<>();
        for (int i = 0; i < 150; i++) {
            int line = random.nextInt(1, 4);
            int ms = 2 * random.nextInt(1, 6);
            long mark = random.nextInt(withBareBids ? 0 : 1, 3);
            pool.add(
                    switch (random.nextInt(8)) {
                        case 0 -> seal(withdrawal(line, ms, random.nextInt(3)));
                        case 1 -> seal(withdrawal(line, ms, 0).with(Scope.SWEEP));
                        // The book keeps holding for a bid of the very same millisecond.
                        case 2, 3 -> byMark(line, ms - 1, random.nextInt(1, 3));
                        default -> seal(bid(line, ms, mark));
                    });
        }
        return pool;
    }

    private static Sealer.Value bid(int line, int ms, long mark) {
        return bid(line, ms, mark, 100L * line + ms);
    }

    private static Sealer.Value bid(int line, int ms, long mark, long depositCents) {
        return Sealer.Value.bid(
                ACCOUNT,
                0,
                Line.numbered(line),
                new Revision(Revision.FIRST_DATE + ms),
                mark,
                Money.ZERO,
                new Money(depositCents));
    }

    private static Sealer.Value withdrawal(int line, int ms, long mark) {
        return Sealer.Value.withdrawal(ACCOUNT, 0, Line.numbered(line), new Revision(Revision.FIRST_DATE + ms), mark);
    }

    private Entries byMark(int line, int ms, long mark) {
        return Batches.EARLIER.byMark(withdrawal(line, ms, mark), random);
    }

    private Entries seal(Sealer.Value value, Scope.Conditional condition) {
        return Batches.EARLIER.conditional(value, condition, random);
    }

    private Entries seal(Sealer.Value value) {
        return Batches.SEALER.seal(List.of(value), random);
    }

    private static long standingCents(List<Entries> entries) {
        List<Said<Entries>> upwards = entries.stream()
                .sorted(Comparator.comparing(entry -> entry.precedence(0, slot(entry))))
                .map(entry -> new Said<>(
                        entry,
                        entry.line(0, slot(entry)),
                        entry.precedence(0, slot(entry)).date(),
                        entry.isWithdrawal(0),
                        entry.mark(0),
                        entry.scope(0),
                        false))
                .toList();
        NavigableMap<Precedence, Said<Entries>> sweeps = new TreeMap<>();
        upwards.stream()
                .filter(said -> said.scope().equals(Scope.SWEEP))
                .forEach(said -> sweeps.put(said.date(), said));
        return LotHistory.judge(upwards, LotHistory.Sweeps.of(sweeps), true, (_, _) -> true).stream()
                .filter(LotHistory.Fate::stands)
                .mapToLong(fate -> fate.entry().depositCents(0))
                .sum();
    }
}
