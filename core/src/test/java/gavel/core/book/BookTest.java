package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.legacy.EarlierBook;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

public class BookTest {
    private static final VerifyingKey KEY = ACCOUNT.key().verifyingKey();

    private final Random random = new Random(1);
    private final Book book = emptyBook(1);

    public static Book emptyBook(long salt) {
        // It takes every form of entry.
        return emptyBook(Edition.V5, salt);
    }

    static Book emptyBook(Edition rules, long salt) {
        EntryTable table = new EntryTable(salt, PagedRows.Overflow.NONE);
        return rules.has(Edition.V6)
                ? new Book(table, true, PagedRows.Overflow.NONE)
                : new EarlierBook(table, true, rules, PagedRows.Overflow.NONE);
    }

    @ParameterizedTest
    @EnumSource(names = {"V5", "V6"})
    void inAnyOrderAndWithCopiesAKeyHoldsWhatTheRulesLeaveStanding(Edition rules) {
        List<Entries> entries = rivals();
        for (int round = 0; round < 200; round++) {
            Book fresh = emptyBook(rules, round);
            Set<Entries> counted = new HashSet<>();
            for (int step = 0; step < 30; step++) {
                Entries entry = entries.get(random.nextInt(entries.size()));
                long beforeCents = fresh.heldCents(entry.key(0));
                Book.Effect effect = fresh.effect(slot(entry), entry, 0);
                fresh.count(slot(entry), entry, 0);

                assertThat(effect.isCopy()).isNotEqualTo(counted.add(entry));
                assertThat(effect.addedCents()).isEqualTo(Math.max(0, fresh.heldCents(entry.key(0)) - beforeCents));
                assertThat(fresh.heldCents(KEY)).isEqualTo(standingCents(counted));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"V5", "V6"})
    void itHoldsEnoughForWhicheverDoubtsTheCutKeepsAndIsExactOnceTheyAreCertain(Edition rules) {
        List<Entries> entries = rivals();
        for (int round = 0; round < 200; round++) {
            Book fresh = emptyBook(rules, round);
            Set<Entries> certain = new HashSet<>();
            List<Entries> doubts = new ArrayList<>();
            for (int step = 0; step < 20; step++) {
                Entries entry = entries.get(random.nextInt(entries.size()));
                if (random.nextBoolean()) {
                    fresh.count(slot(entry), entry, 0);
                    certain.add(entry);
                } else {
                    fresh.hold(slot(entry), entry, 0);
                    doubts.add(entry);
                }
                Set<Entries> cut = new HashSet<>(certain);
                doubts.stream().filter(_ -> random.nextBoolean()).forEach(cut::add);
                assertThat(fresh.heldCents(KEY)).isGreaterThanOrEqualTo(standingCents(cut));
            }
            doubts.forEach(entry -> fresh.count(slot(entry), entry, 0));
            certain.addAll(doubts);
            assertThat(fresh.heldCents(KEY)).isEqualTo(standingCents(certain));
            assertThat(fresh.changeCount(KEY)).isPresent();
        }
    }

    @Test
    void aWithdrawalIsAGuardUnlessItTakesBackABid() {
        Entries first = bidOn(1, 5, 0);
        Entries last = withdrawal(1, 5);
        assertThat(kindOf(last)).isEqualTo(Book.Kind.GUARD);
        count(first);
        assertThat(Stream.of(bidOn(1, 6, 3), last, withdrawal(1, 4)).map(this::kindOf))
                .containsExactly(Book.Kind.BID, Book.Kind.WITHDRAWAL, Book.Kind.GUARD);
        count(last);
        assertThat(kindOf(withdrawal(1, 6))).isEqualTo(Book.Kind.GUARD);
        assertThat(kindOf(last)).as("a copy keeps its kind").isEqualTo(Book.Kind.WITHDRAWAL);
    }

    @Test
    void aWithdrawalThatWaitsForItsCommitLeavesNoBidToChange() {
        Sealer.Value withdrawal = Sealer.Value.withdrawal(
                ACCOUNT, 0, Line.FIRST, new Revision(bidOn(1, 1, 0).revision(0)), Entries.NO_MARK);
        count(Batches.SEALER.sealSet(List.of(withdrawal), random).members());
        List<Entries> later = List.of(bidOn(1, 3, 0), withdrawal(1, 3));

        assertThat(later).map(this::kindOf).containsExactly(Book.Kind.BID, Book.Kind.GUARD);
        assertThat(book.heldCents(KEY)).isZero();
        Sealer.SealedSet set = setOf(2, 0);
        count(set.members());
        assertThat(later).map(this::kindOf).containsExactly(Book.Kind.BID, Book.Kind.WITHDRAWAL);
        count(set.commit());
        assertThat(later).map(this::kindOf).containsExactly(Book.Kind.CHANGE, Book.Kind.WITHDRAWAL);
    }

    @Test
    void theCountOfChangesIsUnknownWhileAWithdrawalIsInDoubt() {
        count(bidOn(1, 1, 7));
        Entries withdrawal = withdrawal(1, 2);
        assertThat(book.changeCount(KEY)).hasValue(0);
        book.hold(slot(withdrawal), withdrawal, 0);
        assertThat(book.changeCount(KEY)).isEmpty();
        count(withdrawal);
        assertThat(book.changeCount(KEY)).hasValue(1);
    }

    @Test
    void aSetChangesNothingThatIsHeldUntilItIsWholeInWhateverOrderItComes() {
        Sealer.SealedSet set = setOf(2, 4, 30);
        List<Entries> parts =
                new ArrayList<>(List.of(set.members().only(0), set.members().only(1), set.commit()));
        for (int round = 0; round < 30; round++) {
            Book fresh = emptyBook(round);
            Collections.shuffle(parts, random);
            for (Entries entry : List.of(bidOn(1, 1, 100), bidOn(2, 1, 10), parts.get(0), parts.get(1), parts.get(1))) {
                fresh.count(slot(entry), entry, 0);
            }
            assertThat(fresh.heldCents(KEY)).isEqualTo(110);
            assertThat(fresh.changeCount(KEY)).isPresent();
            fresh.count(slot(parts.get(2)), parts.get(2), 0);
            assertThat(fresh.heldCents(KEY)).isEqualTo(34);
            assertThat(fresh.bidCount(KEY)).isEqualTo(4);
        }
    }

    @Test
    void aBookNeedsOnlyWhatItHoldsBeyondTheBidsThatItEnds() {
        count(bidOn(9, 1, 100));
        count(setOf(2, 90).members());
        Sealer.SealedSet next = Batches.SEALER.sealBook(values(3, 60, 60), false, random);
        List<Long> added = new ArrayList<>();
        for (Entries part : List.of(next.members().only(0), next.members().only(1), next.commit())) {
            added.add(book.effect(slot(part), part, 0).addedCents());
            count(part);
        }
        assertThat(added).containsExactly(0L, 20L, 20L);
        assertThat(book.heldCents(KEY)).isEqualTo(120);
    }

    @Test
    void theCommitOfASetThatDoesNotSweepNeedsFundsBesideTheOtherBids() {
        count(bidOn(9, 1, 100));
        Sealer.SealedSet set = setOf(2, 60);
        count(set.members());
        assertThat(book.effect(slot(set.commit()), set.commit(), 0).addedCents())
                .isEqualTo(60);
    }

    @Test
    void anAbandonedSetHoldsNothingUnlessItsCommitComesAfterAll() {
        Sealer.SealedSet abandoned = setOf(2, 50);
        count(abandoned.members());
        count(setOf(4, 20).members());
        count(bidOn(1, 1, 7));
        assertThat(book.heldCents(KEY)).isEqualTo(7);
        count(abandoned.commit());
        assertThat(book.heldCents(KEY)).isEqualTo(50);
        count(bidOn(1, 5, 7));
        assertThat(book.heldCents(KEY)).isEqualTo(7);
    }

    @Test
    void aCommitThatTheCutMayLeaveOutFreesNothing() {
        Sealer.SealedSet set = setOf(2, 4);
        count(bidOn(1, 1, 100));
        count(set.members());
        book.hold(slot(set.commit()), set.commit(), 0);
        assertThat(book.heldCents(KEY)).isEqualTo(100);
        assertThat(book.changeCount(KEY)).isEmpty();
        count(set.commit());
        assertThat(book.heldCents(KEY)).isEqualTo(4);
        assertThat(book.changeCount(KEY)).isPresent();
    }

    @Test
    void underACreditLimitNoDepositIsHeld() {
        Book limit = new Book(new EntryTable(1, PagedRows.Overflow.NONE), false, PagedRows.Overflow.NONE);
        Entries entry = bid(9);
        assertThat(limit.effect(slot(entry), entry, 0).addedCents()).isZero();
        limit.count(slot(entry), entry, 0);
        assertThat(limit.heldCents(KEY)).isZero();
    }

    @Test
    void aSweepFreesTheDepositsOfEarlierBidsInWhateverOrderItComes() {
        Sealer.Value withdrawal = Sealer.Value.withdrawal(
                ACCOUNT, 0, Line.FIRST, new Revision(bidOn(1, 5, 0).revision(0)), Entries.NO_MARK);
        Sealer.SealedSet empty = Batches.SEALER.sealBook(List.of(withdrawal), false, random);
        Entries ofLot = Batches.SEALER.seal(List.of(withdrawal.with(Scope.SWEEP)), random);
        for (int round = 0; round < 60; round++) {
            List<Entries> all = new ArrayList<>(List.of(bidOn(2, 1, 100), bidOn(3, 4, 10), bidOn(4, 6, 3)));
            all.addAll(round % 2 == 0 ? List.of(ofLot) : List.of(empty.members(), empty.commit()));
            Collections.shuffle(all, random);
            Book fresh = emptyBook(round);
            all.forEach(entry -> fresh.count(slot(entry), entry, 0));
            assertThat(fresh.heldCents(KEY)).isEqualTo(3);
        }
    }

    /** On the lines from 1 up. */
    private Sealer.SealedSet setOf(int revision, long... depositCents) {
        return Batches.SEALER.sealSet(values(revision, depositCents), random);
    }

    private static List<Sealer.Value> values(int revision, long... depositCents) {
        return IntStream.range(0, depositCents.length)
                .mapToObj(i -> Sealer.Value.bid(
                        ACCOUNT,
                        0,
                        Line.numbered(i + 1),
                        new Revision(bidOn(1, revision, 0).revision(0)),
                        Entries.NO_MARK,
                        Money.ZERO,
                        new Money(depositCents[i])))
                .toList();
    }

    @Test
    void theLargestDepositsDoNotOverflow() {
        Entries largest = Batches.plainBids(1, Money.MAX.cents());
        for (int i = 1; i <= 3_000; i++) {
            book.count(new Digest(i, 0, 0, 0), largest, 0);
        }
        assertThat(book.heldCents(KEY)).isEqualTo(DepositCounter.MAX_HELD_CENTS);
    }

    /** Of two keys on a few lines, with many equal revisions. */
    private List<Entries> rivals() {
        Entries plain = Batches.plainBids(1, 50);
        List<Line> lines = List.of(Line.FIRST, Line.numbered(2), Line.startOf(slot(plain)));
        List<Entries> entries = new ArrayList<>(List.of(plain));
        while (entries.size() < 60) {
            Sealer.Bidder bidder = random.nextInt(4) == 0 ? PENNILESS : ACCOUNT;
            Line line = lines.get(random.nextInt(lines.size()));
            int revision = random.nextInt(4);
            entries.add(
                    random.nextInt(5) == 0
                            ? withdrawal(bidder, line, revision)
                            : bidOn(bidder, line, revision, random.nextInt(100)));
        }
        return entries;
    }

    private static long standingCents(Collection<Entries> entries) {
        Set<List<Object>> lines = new HashSet<>();
        return entries.stream()
                .filter(entry -> entry.key(0).equals(KEY))
                .sorted(Comparator.comparing((Entries entry) -> entry.precedence(0, slot(entry)))
                        .reversed())
                .filter(entry -> lines.add(List.of(entry.lot(0), entry.line(0, slot(entry)))))
                .mapToLong(top -> top.depositCents(0))
                .sum();
    }

    private void count(Entries entry) {
        book.count(slot(entry), entry, 0);
    }

    private Book.Kind kindOf(Entries entry) {
        return book.effect(slot(entry), entry, 0).kind();
    }
}
