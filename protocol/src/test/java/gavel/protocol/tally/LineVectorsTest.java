package gavel.protocol.tally;

import static org.junit.jupiter.api.Assertions.assertEquals;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.bid.AccountLines;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Following;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.FileFormat;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * As {@link WireVectorsTest}, for sealing on lines, reading back and the rules. To add vectors, copy
 * target/line-vectors.json over the committed file.
 */
class LineVectorsTest {
    record Vectors(
            ClusterFile cluster,
            Digest auction,
            int shard,
            byte[] seed,
            List<Dated> revisions,
            List<Named> namedLines,
            List<Sealed> entries,
            Linked linked,
            WholeSet set,
            List<Book> books,
            List<Moves> moves) {}

    /** One lot's entries by rising precedence, the revisions of its whole books, and the line on which each entry acts. */
    record Moves(List<Step> entries, List<Long> books, List<Line> lines) {}

    /** A tag is its set's revision. An amount of -1 is none. */
    record Step(
            Line line,
            long revision,
            boolean inSet,
            boolean withdrawal,
            boolean sweeps,
            Optional<Long> tiedTo,
            byte[] mark,
            int cents) {
        Following.Said said() {
            return new Following.Said(
                    line,
                    new Precedence(revision, inSet ? revision : 0, withdrawal, new Digest(revision, 0, 0, 0)),
                    tiedTo.<Scope>map(Scope.Tied::new).orElse(sweeps ? Scope.SWEEP : Scope.LINE),
                    ByteBuffer.wrap(mark).getLong(),
                    new Content(cents, 0));
        }
    }

    /** The time is text, since it is beyond a JavaScript number. */
    record Dated(String timeNs, long revision) {}

    record Named(String auctionName, String lotName, String reference, Line line) {}

    /** {@code random} is what sealing draws, in order: 32 bytes for the salt, 64 for a write-only r, and 64 for s. */
    record Sealed(
            int lot,
            Line line,
            long revision,
            String reference,
            byte[] mark,
            Optional<Money> amount,
            Money deposit,
            int megawatts,
            boolean writeOnly,
            byte[] random,
            Digest slot,
            byte[] entry,
            Optional<Money> readBack) {}

    /** The second of the entries, as it is sent once the first has a receipt for this place. */
    record Linked(LaneId lane, int place, byte[] entry) {}

    /** Two steps of a curve on lot 2, and a withdrawal from lot 0. {@code salts} is what their salts draw. */
    record WholeSet(long revision, byte[] salts, byte[] members, byte[] commit) {}

    /** One account's entries in rank order. The lists have positions among them, and -1 for none. */
    record Book(
            Money funds,
            List<Word> entries,
            List<Integer> below,
            List<Integer> standing,
            List<Integer> tieEntries,
            List<Integer> unfunded) {}

    record Word(
            int lot, Line line, long revision, boolean withdrawal, Digest slot, Optional<Money> amount, Money deposit) {
        AccountLines.Entry entry() {
            return new AccountLines.Entry(
                    lot,
                    line,
                    new Precedence(revision, withdrawal, slot),
                    amount.map(Money::cents).orElse(Amounts.UNOPENABLE),
                    deposit.cents());
        }
    }

    private static final FileFormat<Vectors> FORMAT = new FileFormat<>("line-vectors", 1, Vectors.class, false);
    private static final Domain SEEDS = new Domain("wire-vectors");
    private static final long NOW_NS = 1_803_895_199_123_456_789L;
    private static final Money AMOUNT = new Money(184_050);
    private static final Money DEPOSIT = new Money(500_000);

    private final Cluster cluster = WireVectorsTest.cluster();
    private final Digest auction = SEEDS.hash("auction");
    private final Sealer sealer = new Sealer(cluster, auction);
    private final Sealer.Bidder bidder =
            new Sealer.Bidder(SigningKey.fromSeed(SEEDS.hash("hydro").bytes()), cluster.shardOf("hydro"));
    private final KeySecrets secrets = new KeySecrets(bidder.key(), auction);

    @Test
    void theCommittedVectorsAreWhatThisCodeMakes() throws IOException {
        String made = new String(FORMAT.encode(vectors()), StandardCharsets.UTF_8);
        Files.writeString(Path.of("target/line-vectors.json"), made);
        assertEquals(Files.readString(Path.of("src/test/resources/line-vectors.json")), made);
    }

    private Vectors vectors() {
        Revision now = Revision.at(NOW_NS);
        Named named = named("2027-03-01", "DE-FR-13", "süd/7");
        return new Vectors(
                ClusterFile.of(cluster),
                auction,
                bidder.shard(),
                bidder.key().seed(),
                LongStream.of(0, NOW_NS, Long.MAX_VALUE)
                        .mapToObj(timeNs -> new Dated(
                                Long.toString(timeNs), Revision.at(timeNs).value()))
                        .toList(),
                List.of(
                        named,
                        named("2027-03-01", "DE-FR-13", "base"),
                        named("day", "ab", "c"),
                        named("day", "a", "bc")),
                List.of(
                        sealed(2, Line.FIRST, now, "", Optional.of(AMOUNT), false),
                        sealed(2, named.line(), now, "süd/7", Optional.of(AMOUNT), false),
                        sealed(0, Line.numbered(300), new Revision(Revision.MOST), "a", Optional.of(Money.MAX), false),
                        sealed(1, Line.FIRST, Revision.EARLIEST, "a", Optional.of(AMOUNT), true),
                        sealed(2, named.line(), now.above(now.value()), "süd/7", Optional.empty(), false)),
                linked(now, named.line()),
                set(now),
                IntStream.range(0, 6).mapToObj(LineVectorsTest::book).toList(),
                IntStream.iterate(0, seed -> seed + 1)
                        .mapToObj(LineVectorsTest::moves)
                        .filter(it ->
                                !it.entries().stream().map(Step::line).toList().equals(it.lines()))
                        .limit(30)
                        .toList());
    }

    private static Moves moves(int seed) {
        Random dice = new Random(SEEDS.hash(seed).w0());
        List<Step> steps = new ArrayList<>();
        List<Long> books = new ArrayList<>();
        for (long revision = 1; revision <= 6; revision++) {
            if (revision == 1 || dice.nextInt(3) == 0) {
                for (int line = 1; line <= 3; line++) {
                    boolean isNamed = dice.nextInt(2) < seed % 3;
                    byte[] mark = Wire.encode(isNamed ? (1L + (line + revision) % 4) << 48 : 0L);
                    steps.add(new Step(
                            Line.numbered(line),
                            revision,
                            true,
                            false,
                            false,
                            Optional.empty(),
                            mark,
                            dice.nextInt(4)));
                }
                if (dice.nextBoolean()) {
                    books.add(revision);
                } else {
                    steps.add(
                            new Step(Line.numbered(4), revision, true, true, true, Optional.empty(), new byte[8], -1));
                }
            } else if (dice.nextInt(4) == 0) {
                Line line = Line.numbered(1 + dice.nextInt(3));
                steps.add(new Step(
                        line, revision, false, false, false, Optional.empty(), Wire.encode(5L << 48), dice.nextInt(4)));
            } else {
                Step bid = steps.get(dice.nextInt(steps.size()));
                boolean ends = dice.nextInt(3) == 0;
                int cents = ends ? -1 : dice.nextInt(4);
                steps.add(new Step(
                        bid.line(), revision, false, ends, false, Optional.of(bid.revision()), bid.mark(), cents));
            }
        }
        NavigableSet<Precedence> dates = Stream.concat(
                        books.stream(), steps.stream().filter(Step::sweeps).map(Step::revision))
                .map(book -> new Precedence(book, book, false, Digest.ZERO))
                .collect(Collectors.toCollection(TreeSet::new));
        Following rule = new Following(date -> Objects.requireNonNullElse(dates.floor(date), Following.NO_BOOK));
        return new Moves(
                steps, books, steps.stream().map(Step::said).map(rule::take).toList());
    }

    private WholeSet set(Revision now) {
        List<Sealer.Value> values = List.of(
                Sealer.Value.bid(bidder, 2, Line.FIRST, now, Entries.NO_MARK, AMOUNT, DEPOSIT)
                        .withMegawatts(1),
                Sealer.Value.bid(bidder, 2, Line.numbered(2), now, Entries.NO_MARK, AMOUNT, DEPOSIT)
                        .withMegawatts(2),
                new Sealer.Value(bidder, 0, Line.FIRST, now, Entries.NO_MARK, Optional.empty(), Money.ZERO));
        byte[] salts = new byte[32 * values.size()];
        new Random(1).nextBytes(salts);
        var set = sealer.sealSet(values, new Random(1));
        return new WholeSet(
                now.value(), salts, set.members().bytes(), set.commit().bytes());
    }

    private Linked linked(Revision now, Line further) {
        Prepared first = prepared(Sealer.Value.bid(bidder, 2, Line.FIRST, now, Entries.NO_MARK, AMOUNT, DEPOSIT));
        Prepared second = prepared(Sealer.Value.bid(bidder, 2, further, now, secrets.mark(2, "süd/7"), AMOUNT, DEPOSIT)
                .withMegawatts(673));
        LaneId lane = new LaneId(3, 258);
        int place = 70_000;
        MerkleTree tree = Prepared.signed(List.of(first)).tree();
        ReceiptHeader header = new ReceiptHeader(
                auction,
                bidder.shard(),
                lane,
                2,
                place + 1,
                0,
                Digest.ZERO,
                new ReceiptHeader.Link(Digest.ZERO, tree.root(), NOW_NS));
        Linker linker = new Linker(_ -> true);
        linker.acknowledged(first, new Receipt(new CertifiedHeader(header, new Certificate(List.of())), tree.path(0)));
        linker.link(second);
        return new Linked(lane, place, Prepared.signed(List.of(second)).bytes());
    }

    private Prepared prepared(Sealer.Value value) {
        return sealer.prepare(
                        List.of(value),
                        false,
                        new Random(value.revision().value() + value.line().low()))
                .getFirst();
    }

    private Named named(String auctionName, String lot, String reference) {
        return new Named(auctionName, lot, reference, secrets.namedLine(auctionName, lot, reference));
    }

    private Sealed sealed(
            int lot, Line line, Revision revision, String reference, Optional<Money> amount, boolean writeOnly) {
        Money deposit = amount.isPresent() ? DEPOSIT : Money.ZERO;
        int megawatts = amount.isPresent() && !reference.isEmpty() ? 673 : 0;
        long mark = secrets.mark(lot, reference);
        List<Sealer.Value> value =
                List.of(new Sealer.Value(bidder, lot, line, revision, mark, amount, deposit).withMegawatts(megawatts));
        long seed = revision.value() + line.low();
        byte[] random = new byte[32 + (writeOnly ? 64 : 0) + (amount.isPresent() ? 64 : 0)];
        new Random(seed).nextBytes(random);
        Entries entry =
                writeOnly ? sealer.sealWriteOnly(value, new Random(seed)) : sealer.seal(value, new Random(seed));
        return new Sealed(
                lot,
                line,
                revision.value(),
                reference,
                Wire.encode(mark),
                amount,
                deposit,
                megawatts,
                writeOnly,
                random,
                entry.slot(auction, bidder.shard(), 0),
                entry.bytes(),
                Amounts.money(sealer.readBack(bidder.key(), entry)[0]));
    }

    /** Few lines, revisions and prices, so that every rule for equal ones is met. */
    private static Book book(int seed) {
        Random dice = new Random(SEEDS.hash(seed).w0());
        List<Word> words = Stream.generate(() -> word(dice)).limit(14).toList();
        AccountLines lines = new AccountLines(words.stream().map(Word::entry).toList());
        Money funds = new Money(500 + 500L * dice.nextInt(4));
        return new Book(
                funds,
                words,
                IntStream.range(0, words.size()).mapToObj(lines::below).toList(),
                lines.standing().boxed().toList(),
                lines.standing().mapToObj(lines::tieEntry).toList(),
                lines.unfunded(funds).stream().boxed().toList());
    }

    private static Word word(Random dice) {
        boolean withdrawal = dice.nextInt(5) == 0;
        return new Word(
                dice.nextInt(2),
                Line.numbered(1 + dice.nextInt(2)),
                Revision.LEAST + dice.nextInt(3),
                withdrawal,
                SEEDS.hash(dice.nextLong()),
                Optional.of(new Money(dice.nextInt(5) == 0 ? 300 : 200))
                        .filter(_ -> !withdrawal && dice.nextInt(9) > 0),
                new Money(withdrawal ? 0 : dice.nextInt(5) == 0 ? 900 : 400));
    }
}
