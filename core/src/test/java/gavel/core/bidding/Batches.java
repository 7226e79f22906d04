package gavel.core.bidding;

import gavel.core.TestCluster;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Tip;
import gavel.protocol.lane.Votes;
import gavel.protocol.legacy.EarlierSealer;
import gavel.protocol.legacy.OldLayout;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Entries, batches and votes of the {@link Bench}'s auction, as its bidders and peers would make them. Times are in ms. */
public final class Batches {
    /** It starts with earlier rules, so that one auction can be listed under either. */
    public static final TestCluster ALL = TestCluster.of(4, 3, 1, Edition.V5);

    public static final Cluster CLUSTER = ALL.cluster();
    public static final long CLOSE_MS = 10_000;
    static final Listing LISTING = new Listing("day", ns(CLOSE_MS), List.of(Listing.Lot.named("north")));
    public static final Digest AUCTION = LISTING.id(CLUSTER);
    public static final Sealer SEALER = new Sealer(CLUSTER, AUCTION);
    public static final EarlierSealer EARLIER = new EarlierSealer(SEALER);
    public static final Sealer.Bidder ACCOUNT = new Sealer.Bidder(SigningKey.generate(new Random(7)), 0);
    public static final Sealer.Bidder PENNILESS = new Sealer.Bidder(SigningKey.generate(new Random(9)), 0);
    public static final Sealer.Bidder NEW_KEY = new Sealer.Bidder(SigningKey.generate(new Random(11)), 0);
    public static final LaneId LANE = new LaneId(2, 1);
    public static final long FUNDS = 1_000;
    static final Random RANDOM = new Random(8);

    private Batches() {}

    public static long ns(long ms) {
        return Duration.ofMillis(ms).toNanos();
    }

    /** A bid that is alone on its line. */
    public static Entries bid(long depositCents) {
        return bid(ACCOUNT, 0, depositCents);
    }

    public static Entries bid(Sealer.Bidder bidder, int lot, long depositCents) {
        return SEALER.seal(
                List.of(Sealer.Value.onNewLine(
                        bidder, lot, Revision.EARLIEST, new Money(1), new Money(depositCents), RANDOM)),
                RANDOM);
    }

    /** Revisions count from the least that is a date. */
    public static Entries bidOn(int line, int revision, long depositCents) {
        return bidOn(ACCOUNT, Line.numbered(line), revision, depositCents);
    }

    public static Entries bidOn(Sealer.Bidder bidder, Line line, int revision, long depositCents) {
        Sealer.Value value = Sealer.Value.bid(
                bidder,
                0,
                line,
                new Revision(Revision.FIRST_DATE + revision),
                Entries.NO_MARK,
                new Money(1),
                new Money(depositCents));
        return SEALER.seal(List.of(value), RANDOM);
    }

    public static Entries withdrawal(int line, int revision) {
        return withdrawal(ACCOUNT, Line.numbered(line), revision);
    }

    public static Entries withdrawal(Sealer.Bidder bidder, Line line, int revision) {
        Sealer.Value value =
                Sealer.Value.withdrawal(bidder, 0, line, new Revision(Revision.FIRST_DATE + revision), Entries.NO_MARK);
        return SEALER.seal(List.of(value), RANDOM);
    }

    /** A bid as the releases before 4.0.0 laid it out. Its proof is bad. */
    public static Entries oldBid(Sealer.Bidder bidder, long depositCents) {
        ByteBuffer entry = ByteBuffer.allocate(OldLayout.SIZE)
                .put(new byte[] {1, 1})
                .put(OldLayout.KEY_AT, bidder.key().verifyingKey().bytes())
                .putLong(OldLayout.DEPOSIT_AT, depositCents)
                .putLong(OldLayout.U_AT, RANDOM.nextLong());
        return SEALER.sign(entry.array(), List.of(bidder));
    }

    public static Entries oldBid(long depositCents) {
        return oldBid(ACCOUNT, depositCents);
    }

    /** A replacement as 1.2.0 made it if the count is 0, and as 2.0.0 did otherwise. */
    public static Entries countedChange(Entries of, int count, long depositCents) {
        ByteBuffer entry = ByteBuffer.wrap(oldBid(depositCents).bytes())
                .put(0, (byte) (count == 0 ? 1 : 2))
                .putChar(OldLayout.LOT_AT, (char) count)
                .put(OldLayout.REPLACES_AT, slot(of).bytes());
        return SEALER.sign(entry.array(), List.of(ACCOUNT));
    }

    /** As 3.0.0 made it. */
    public static Entries affirmation(Entries of) {
        ByteBuffer entry = ByteBuffer.wrap(oldBid(0).bytes())
                .put(0, (byte) 0xc1)
                .put(OldLayout.REPLACES_AT, slot(of).bytes())
                .put(OldLayout.U_AT, slot(of).bytes());
        return SEALER.sign(entry.array(), List.of(ACCOUNT));
    }

    public static Entries all(Entries... entries) {
        return Entries.concat(List.of(entries));
    }

    /** So many different bids with no deposit. */
    public static Entries bids(Sealer.Bidder bidder, int count) {
        Supplier<Sealer.Value> draft =
                () -> Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, Money.ZERO, Money.ZERO, RANDOM);
        return SEALER.seal(Stream.generate(draft).limit(count).toList(), RANDOM);
    }

    /** So many bids with no line and no date. */
    public static Entries plainBids(int count, long depositCents) {
        Sealer.Value bid = Sealer.Value.bid(
                ACCOUNT, 0, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK, new Money(1), new Money(depositCents));
        return EARLIER.plain(Collections.nCopies(count, bid), RANDOM);
    }

    /** A twin in the same slot, with a broken signature. */
    public static Entries forged(Entries entry) {
        byte[] bytes = entry.bytes().clone();
        bytes[Entries.SIGNATURE_AT + 40] ^= 1;
        return new Entries(bytes);
    }

    public static Entries times(int count, Entries entry) {
        return Entries.concat(Collections.nCopies(count, entry));
    }

    public static Digest slot(Entries entry) {
        return entry.slot(AUCTION, 0, 0);
    }

    public static Batch first(Entries entries) {
        return first(LANE, entries);
    }

    public static Batch first(LaneId lane, Entries entries) {
        return batch(lane, 1, 0, Digest.ZERO, entries, BatchHeader.NO_AIM, List.of());
    }

    public static Batch firstAimedAt(long aimMs, Entries entries) {
        return batch(LANE, 1, 0, Digest.ZERO, entries, ns(aimMs), List.of());
    }

    public static Batch after(Batch below, Entries entries, Stamp... records) {
        BatchHeader header = below.header();
        return batch(
                header.lane(),
                header.number() + 1,
                header.end(),
                below.id().digest(),
                entries,
                BatchHeader.NO_AIM,
                List.of(records));
    }

    /** The empty batch that follows this one and records its stamp. */
    public static Batch recording(Batch below, long stampMs) {
        return after(below, Entries.NONE, stamp(below, stampMs));
    }

    public static Stamp stamp(Batch batch, long stampMs) {
        return new Stamp(batch.header().number(), ns(stampMs));
    }

    public static Batch batch(
            LaneId lane, int number, int first, Digest parent, Entries entries, long aimNs, List<Stamp> records) {
        BatchHeader header = new BatchHeader(
                AUCTION, 0, lane, number, first, entries.count(), entries.tree().root(), parent, aimNs, records);
        return Batch.sign(header, entries, ALL.identity(lane.owner()));
    }

    public static Votes votes(int voter, Batch batch, long timeMs) {
        return votes(voter, batch, timeMs, Boots.none(CLUSTER.size()));
    }

    public static Votes votes(int voter, Batch batch, long timeMs, Boots boots) {
        Votes.Batches list = new Votes.Batches(List.of(batch.id()));
        return new Votes(list, ALL.vote(voter, list.statement(AUCTION), ns(timeMs), boots));
    }

    public static Acks acks(int voter, Batch batch, long stampNs, Boots boots) {
        Digest statement = ReceiptHeader.acknowledging(
                        batch.header(), batch.id().digest(), stampNs)
                .digest();
        Vote vote = ALL.vote(voter, statement, 1, boots);
        Claim claim = new Claim(batch.header().lane(), batch.header().number(), stampNs);
        return new Acks(1, boots, List.of(new Acks.Ack(claim, vote.signature())));
    }

    public static CertificateBundle certificate(Batch batch, long stampMs) {
        List<Votes> quorum =
                Bench.PEERS.stream().map(peer -> votes(peer, batch, stampMs)).toList();
        return CertificateBundle.of(List.of(BatchCertificate.of(CLUSTER, batch.id(), quorum)), List.of());
    }

    public static List<Batch> lane(LaneId id, int batches) {
        return Stream.iterate(first(id, Entries.NONE), below -> after(below, Entries.NONE))
                .limit(batches)
                .toList();
    }

    /** Each is stamped as many ms as its batch's number. */
    public static CertificateBundle earlyCertificates(List<Batch> batches) {
        List<BatchCertificate> certificates = batches.stream()
                .flatMap(batch -> certificate(batch, batch.header().number()).certificates(CLUSTER).stream())
                .toList();
        return CertificateBundle.of(certificates, List.of());
    }

    public static Tip tip(Batch batch, long stampMs) {
        return new Tip(
                batch.header().lane(), batch.header().number(), batch.id().digest(), ns(stampMs));
    }

    public static Cut cut(Tip... points) {
        return new Cut(List.of(points));
    }
}
