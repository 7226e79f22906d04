package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.slot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds a table and its book as a validator does, with every form of V6, and holds both to a model that compares every pair of entries. */
class NaiveBookTest {
    private static final List<Sealer.Bidder> BIDDERS = List.of(ACCOUNT, PENNILESS);
    private static final VerifyingKey KEY = ACCOUNT.key().verifyingKey();

    private final Random random = new Random(1);

    @Test
    void withCopiesForgeriesAndDoubtsInAnyOrderAKeyHoldsWhatStands() {
        List<List<Entries>> instructions = new ArrayList<>(
                IntStream.range(0, 150).mapToObj(_ -> instruction()).toList());
        for (int round = 0; round < 1_000; round++) {
            Collections.shuffle(instructions, random);
            play(instructions.subList(0, 8).stream().flatMap(List::stream).toList(), round);
        }
    }

    private void play(List<Entries> pool, int round) {
        EntryTable table = new EntryTable(round, PagedRows.Overflow.NONE);
        Book book = new Book(table, true, PagedRows.Overflow.NONE);
        Set<Entries> filed = new HashSet<>();
        Set<Entries> doubts = new HashSet<>();
        List<Digest> slotsOfKey = new ArrayList<>();
        for (int step = 1; step <= 40; step++) {
            Entries entry = pool.get(random.nextInt(pool.size()));
            if (random.nextInt(4) == 0) {
                book.hold(slot(entry), entry, 0);
                doubts.add(entry);
                continue;
            }
            boolean isWellSigned = random.nextInt(5) > 0;
            file(table, book, entry, step, isWellSigned);
            if (isWellSigned) {
                filed.add(entry);
            }
            if (entry.key(0).equals(KEY)) {
                slotsOfKey.addFirst(slot(entry));
            }
            int row = table.findWellSigned(slot(entry));
            assertThat(row != EntryTable.NONE && table.isWellSigned(row)).isEqualTo(filed.contains(entry));
            if (filed.containsAll(doubts)) {
                assertThat(book.heldCents(KEY)).as("round %d", round).isEqualTo(standingCents(filed));
            }
        }
        int number = 41;
        for (Entries entry : doubts) {
            file(table, book, entry, number++, true);
            if (entry.key(0).equals(KEY)) {
                slotsOfKey.addFirst(slot(entry));
            }
        }
        filed.addAll(doubts);
        assertThat(book.heldCents(KEY)).as("round %d", round).isEqualTo(standingCents(filed));
        assertThat(book.changeCount(KEY)).isPresent();
        assertThat(table.rowsOfKey(table.addKey(KEY)).mapToObj(table::slot)).containsExactlyElementsOf(slotsOfKey);
    }

    private static void file(EntryTable table, Book book, Entries entry, int number, boolean isWellSigned) {
        BatchHeader header = new BatchHeader(
                AUCTION,
                0,
                new LaneId(1, 1),
                number,
                number - 1,
                1,
                Digest.ZERO,
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        BitSet verdicts = new BitSet();
        verdicts.set(0, isWellSigned);
        CheckedBatch batch = new CheckedBatch(new StampedBatch(header, number, entry), verdicts);
        table.file(batch);
        book.count(batch, 0, 1);
        while (!book.walks().isEmpty()) {
            book.walks().takeTurns(1);
        }
    }

    /** Revisions often tie. */
    private List<Entries> instruction() {
        Sealer.Bidder bidder = BIDDERS.get(random.nextInt(5) / 4);
        Revision revision = new Revision(Revision.FIRST_DATE + random.nextInt(6));
        int kind = random.nextInt(8);
        if (kind >= 3) {
            Sealer.Value value = value(bidder, revision, random.nextInt(2), 1 + random.nextInt(3), kind > 4);
            return List.of(SEALER.seal(List.of(kind == 3 ? value.with(Scope.SWEEP) : value), random));
        }
        List<Sealer.Value> values = IntStream.rangeClosed(1, 1 + random.nextInt(3))
                .mapToObj(line -> value(bidder, revision, random.nextInt(2), line, random.nextInt(5) > 0))
                .map(value -> kind == 0 && value.amount().isEmpty() ? value.with(Scope.SWEEP) : value)
                .toList();
        Sealer.SealedSet set = kind == 0 ? SEALER.sealSet(values, random) : SEALER.sealBook(values, false, random);
        List<Entries> parts = new ArrayList<>(List.of(set.commit()));
        IntStream.range(0, set.members().count()).mapToObj(set.members()::only).forEach(parts::add);
        return parts;
    }

    private Sealer.Value value(Sealer.Bidder bidder, Revision revision, int lot, int line, boolean isBid) {
        return isBid
                ? Sealer.Value.bid(
                        bidder,
                        lot,
                        Line.numbered(line),
                        revision,
                        Entries.NO_MARK,
                        Money.ZERO,
                        new Money(random.nextInt(1_000)))
                : Sealer.Value.withdrawal(bidder, lot, Line.numbered(line), revision, Entries.NO_MARK);
    }

    private static long standingCents(Collection<Entries> cut) {
        List<Entries> own = cut.stream().filter(it -> it.key(0).equals(KEY)).toList();
        Map<Precedence, Integer> missing = new HashMap<>();
        own.stream()
                .filter(it -> it.isCommit(0))
                .forEach(it -> missing.put(date(it), it.commit(0).count()));
        own.stream()
                .filter(it -> it.isMember(0))
                .forEach(it -> missing.computeIfPresent(date(it), (_, left) -> left - 1));
        List<Entries> counting = own.stream()
                .filter(it -> it.tag(0) == Entries.NO_TAG || missing.getOrDefault(date(it), 1) == 0)
                .toList();
        return counting.stream()
                .filter(bid -> !bid.isCommit(0) && counting.stream().noneMatch(other -> ends(other, bid)))
                .mapToLong(bid -> bid.depositCents(0))
                .sum();
    }

    private static boolean ends(Entries other, Entries bid) {
        boolean sameLot = !other.isCommit(0) && other.lot(0) == bid.lot(0);
        return (other.scope(0).equals(Scope.SWEEP)
                        && (other.isCommit(0) || sameLot)
                        && date(other).overrides(date(bid)))
                || (sameLot
                        && other.line(0, slot(other)).equals(bid.line(0, slot(bid)))
                        && other.precedence(0, slot(other)).overrides(bid.precedence(0, slot(bid))));
    }

    private static Precedence date(Entries entry) {
        return entry.precedence(0, slot(entry)).date();
    }
}
