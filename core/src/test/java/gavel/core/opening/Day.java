package gavel.core.opening;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A cluster, and one auction's lanes with the amounts that they must open to. */
final class Day {
    static final Duration CLOSE = Duration.ofSeconds(10);
    static final String ACCOUNT = "anna";
    static final LaneId BUSY = new LaneId(1, 1);
    static final LaneId CHAIN = new LaneId(4, 1);
    static final LaneId FLAWED = new LaneId(2, 1);

    private final Random random = new Random(7);
    private final Duration stamp;
    private final List<Done> ceremony;
    private final Map<LaneId, long[]> amounts = new TreeMap<>();
    final Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);

    final SigningKey exchange = SigningKey.generate(random);
    final List<SigningKey> identities;
    final Cluster cluster;
    final Listing listing =
            new Listing("day", CLOSE.toNanos(), List.of(Listing.Lot.named("a"), Listing.Lot.named("b")));
    final Digest id;
    final List<Ciphertext> reserves;
    final Map<LaneId, List<CheckedBatch>> lanes = new TreeMap<>();

    Day(int quorum, int size, int busyBids) {
        this(quorum, size, busyBids, CLOSE.minusMillis(1));
    }

    Day(int quorum, int size, int busyBids, Duration stamp) {
        this(quorum, size, busyBids, stamp, 1);
    }

    /** The lanes are those of the first shard, wherever the account lives. */
    Day(int quorum, int size, int busyBids, Duration stamp, int shards) {
        this.stamp = stamp;
        identities =
                Stream.generate(() -> SigningKey.generate(random)).limit(size).toList();
        ceremony = Ceremony.runInMemory(Digest.ZERO, quorum, identities, random);
        List<Roster.Member> members = IntStream.range(0, size)
                .mapToObj(i -> new Roster.Member(
                        "v" + i,
                        identities.get(i).verifyingKey(),
                        new Digest(i, 0, 0, 0),
                        Collections.nCopies(shards, new Roster.Endpoint("localhost", 1, 2))))
                .toList();
        cluster = new Cluster(
                new Roster("test", 1, quorum, shards, exchange.verifyingKey(), members),
                ceremony.getFirst().key());
        id = listing.id(cluster);
        reserves = new Sealer(cluster, id).reserves(List.of(new Money(5), new Money(6)), random);

        long[] busy = LongStream.range(100, 100 + busyBids).toArray();
        add(BUSY, bids(id, busy), busy);
        long none = Amounts.UNOPENABLE;
        add(FLAWED, flawed(), 7, none, none, none, none, 9);
        add(new LaneId(3, 2), withdrawal(), none);
        add(new LaneId(3, 3), Entries.NONE);
    }

    /** Adds a lane of 75 bids, each of which links to the one before it. */
    Day withChain() {
        return withChain(_ -> 1);
    }

    /** The same, with a lot for each place. */
    Day withChain(IntUnaryOperator lot) {
        Linker linker = new Linker(_ -> true);
        List<Entries> chain = new ArrayList<>();
        for (int place = 0; place < 75; place++) {
            Sealer.Value value = Sealer.Value.bid(
                    bidder,
                    lot.applyAsInt(place),
                    Line.numbered(place + 1L),
                    Revision.at(0),
                    Entries.NO_MARK,
                    new Money(place),
                    Money.ZERO);
            List<Prepared> bid = new Sealer(cluster, id).prepare(List.of(value), false, random);
            linker.link(bid.getFirst());
            chain.add(Prepared.signed(bid));
            MerkleTree tree = chain.getLast().tree();
            var acked = new ReceiptHeader(
                    id, 0, CHAIN, 2, place + 1, 0, Digest.ZERO, new ReceiptHeader.Link(Digest.ZERO, tree.root(), 1));
            linker.acknowledged(
                    bid.getFirst(), new Receipt(new CertifiedHeader(acked, new Certificate(List.of())), tree.path(0)));
        }
        add(CHAIN, Entries.concat(chain), LongStream.range(0, 75).toArray());
        return this;
    }

    /** Adds a lane with a book, whose two rows are on the two lots. */
    Day withBook() {
        List<Sealer.Value> rows = IntStream.of(0, 1)
                .mapToObj(lot -> Sealer.Value.bid(
                        bidder, lot, Line.FIRST, Revision.at(0), Entries.NO_MARK, new Money(lot), Money.ZERO))
                .toList();
        Sealer.SealedSet book = new Sealer(cluster, id).sealBook(rows, false, random);
        add(CHAIN, Entries.concat(List.of(book.members(), book.commit())), 0, 1, 0);
        return this;
    }

    /** Adds a bid that is known only from the cut, and whose false link voids the bid at that position. */
    Day withFalseLinkTo(LaneId lane, int place) {
        add(new LaneId(1, 2), linkingTo(lane, place), 8);
        amounts.get(lane)[place] = Amounts.UNOPENABLE;
        return this;
    }

    /** Adds bids that are known only from the cut, whose false links void the first so many of the busy lane. */
    Day withFalseLinks(int count) {
        List<Entries> linking = IntStream.range(0, count)
                .mapToObj(place -> linkingTo(BUSY, place))
                .toList();
        add(
                new LaneId(1, 2),
                Entries.concat(linking),
                LongStream.generate(() -> 8).limit(count).toArray());
        Arrays.fill(amounts.get(BUSY), 0, count, Amounts.UNOPENABLE);
        return this;
    }

    KeyShare share(int validator) {
        return ceremony.get(validator - 1).share();
    }

    void assertRight(Opened opened) {
        amounts.forEach((lane, cents) -> assertThat(opened.amounts(lane)).isEqualTo(cents));
        assertThat(opened.reserves()).containsExactly(5, 6);
    }

    /** Between two good bids: a bad signature, a bad proof, a bid sealed for another auction, and a withdrawal. */
    private Entries flawed() {
        Sealer sealer = new Sealer(cluster, id);
        byte[] badSignature = bids(id, 1).bytes();
        badSignature[Entries.SIGNATURE_AT + 40] ^= 1;
        byte[] badProof = bids(id, 2).bytes();
        badProof[Entries.LINK_AT - 20] ^= 1;
        return Entries.concat(List.of(
                bids(id, 7),
                new Entries(badSignature),
                sealer.sign(badProof, List.of(bidder)),
                sealer.sign(bids(Digest.ZERO, 3).bytes(), List.of(bidder)),
                withdrawal(),
                bids(id, 9)));
    }

    private Entries linkingTo(LaneId lane, int place) {
        byte[] entry = bids(id, 8).bytes();
        ByteBuffer.wrap(entry).putLong(Entries.LINK_AT, Link.position(lane, place));
        return new Sealer(cluster, id).sign(entry, List.of(bidder));
    }

    private Entries withdrawal() {
        Sealer.Value value = Sealer.Value.withdrawal(bidder, 0, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK);
        return new Sealer(cluster, id).seal(List.of(value), random);
    }

    private Entries bids(Digest auction, long... cents) {
        var drafts = LongStream.of(cents)
                .mapToObj(amount ->
                        Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(amount), Money.MAX, random))
                .toList();
        return new Sealer(cluster, auction).seal(drafts, random);
    }

    /** In batches of seven, which end where no chunk does. */
    private void add(LaneId lane, Entries entries, long... cents) {
        List<StampedBatch> batches = new ArrayList<>();
        for (int first = 0; first < entries.count(); first += 7) {
            Entries part = entries.slice(first, Math.min(first + 7, entries.count()));
            var header = new BatchHeader(
                    id,
                    0,
                    lane,
                    batches.size() + 1,
                    first,
                    part.count(),
                    Digest.ZERO,
                    Digest.ZERO,
                    BatchHeader.NO_AIM,
                    List.of());
            batches.add(new StampedBatch(header, stamp.toNanos(), part));
        }
        lanes.put(lane, CheckedBatch.check(batches));
        amounts.put(lane, cents);
    }
}
