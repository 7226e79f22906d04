package gavel.protocol.tally;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.FileFormat;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.legacy.EarlierSealer;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Builds the vectors that the TypeScript client is tested on, and compares them with the committed file. A difference is
 * a change of the wire format. To add vectors, copy target/wire-vectors.json over that file.
 */
public class WireVectorsTest {
    record Vectors(
            ClusterFile cluster,
            ClusterFile successor,
            ClusterFile manyShards,
            List<Integer> shardsOfNumbers,
            byte[] listing,
            Digest auction,
            String account,
            int shard,
            byte[] seed,
            List<Sealed> entries,
            List<Case> receipts,
            List<Case> results,
            List<Case> lots,
            List<byte[]> pages,
            List<Status> statuses,
            List<Case> malformedListings) {}

    /** A withdrawal has no amount. */
    record Sealed(int lot, Optional<Money> amount, Money deposit, Digest slot, byte[] entry) {}

    record Case(String name, boolean valid, byte[] bytes) {}

    private static final FileFormat<Vectors> FORMAT = new FileFormat<>("wire-vectors", 1, Vectors.class, false);
    private static final Domain SEEDS = new Domain("wire-vectors");
    private static final long CLOSE_NS = 1_803_895_200_000_000_001L;
    private static final Boots BOOTS = new Boots(List.of(1, 2, 1, 1));
    private static final Money DEPOSIT = new Money(500_000);
    private static final String ACCOUNT = "hydro";

    private final Cluster cluster = cluster();
    private final Listing listing = new Listing(
            "2027-03-01",
            CLOSE_NS,
            List.of(
                    Listing.Lot.named("north"),
                    Listing.Lot.named("coast"),
                    new Listing.Lot("valley", Optional.of(DEPOSIT), new Money(1), DEPOSIT)));
    private final Digest auction = listing.id(cluster);
    private final Sealer sealer = new Sealer(cluster, auction);
    private final Sealer.Bidder bidder = new Sealer.Bidder(key(ACCOUNT), cluster.shardOf(ACCOUNT));
    private final Sealed first = plain(new Money(184_050));
    private final List<Sealed> entries = List.of(first, change(Optional.of(Money.MAX), 2), change(Optional.empty(), 1));

    @Test
    void theCommittedVectorsAreWhatThisCodeMakes() throws IOException {
        String made = new String(FORMAT.encode(vectors()), StandardCharsets.UTF_8);
        Files.writeString(Path.of("target/wire-vectors.json"), made);
        assertEquals(Files.readString(Path.of("src/test/resources/wire-vectors.json")), made);
    }

    @Test
    void eachCaseGetsItsVerdict() {
        Vectors vectors = vectors();
        Digest leaf = new Entries(first.entry()).leaf(0);
        for (Case one : vectors.receipts()) {
            Receipt receipt = Wire.decode(Receipt.class, one.bytes());
            assertEquals(one.valid(), receipt.verify(cluster, auction, bidder.shard(), leaf), one.name());
        }
        for (Case one : vectors.results()) {
            assertEquals(
                    one.valid(), Wire.decode(CertifiedResult.class, one.bytes()).verify(cluster), one.name());
        }
        for (Case one : vectors.lots()) {
            assertEquals(one.valid(), Wire.decode(ProvedLot.class, one.bytes()).verify(cluster, auction), one.name());
        }
        for (Case one : vectors.malformedListings()) {
            assertThrows(MalformedException.class, () -> Wire.decode(Listing.class, one.bytes()), one.name());
        }
    }

    private Vectors vectors() {
        List<ProvedPage> pages = List.of(
                page(0, List.of(Standing.FUNDED, Standing.FUNDED, Standing.APPLIED), 184_050, 500_001, -1),
                page(1, List.of(Standing.FUNDED, Standing.FUNDED, Standing.UNFUNDED), 184_050, -1, 200_000));
        Page.Row best = pages.getFirst().page().rows().getFirst();
        Offer winner = new Offer(best.slot(), best.account(), new Money(184_050), best.rank());
        Result result = result(pages, winner);
        Result forged = result(pages, new Offer(best.slot(), "solar", winner.amount(), best.rank()));
        Summary summary = result.summary();
        Certificate certificate = certificate(0, summary.statement(), 1, 2, 4);
        ProvedLot lot = new ProvedLot(
                summary, certificate, result.lots().get(2), result.tree().path(2));
        return new Vectors(
                ClusterFile.of(cluster),
                ClusterFile.of(successor()),
                ClusterFile.of(manyShards()),
                shardsOfNumbers().limit(8).toList(),
                Wire.encode(listing),
                auction,
                ACCOUNT,
                bidder.shard(),
                bidder.key().seed(),
                entries,
                receipts(),
                List.of(
                        good("a result", new CertifiedResult(result, certificate)),
                        bad("another winner", new CertifiedResult(forged, certificate)),
                        bad(
                                "signed by shard 1",
                                new CertifiedResult(result, certificate(1, summary.statement(), 1, 2, 4)))),
                List.of(
                        good("the last lot", lot),
                        bad(
                                "another winner",
                                new ProvedLot(
                                        summary, certificate, forged.lots().get(2), lot.path())),
                        bad(
                                "another summary",
                                new ProvedLot(
                                        forged.summary(),
                                        certificate,
                                        forged.lots().get(2),
                                        lot.path()))),
                pages.stream().map(Wire::encode).toList(),
                RevealedRow.all(lot, pages).orElseThrow().stream()
                        .map(RevealedRow::status)
                        .toList(),
                malformedListings());
    }

    private List<Case> receipts() {
        int shard = bidder.shard();
        MerkleTree tree = Entries.concat(
                        entries.stream().map(one -> new Entries(one.entry())).toList())
                .tree();
        ReceiptHeader.Link link = new ReceiptHeader.Link(SEEDS.hash("link"), tree.root(), CLOSE_NS - 1_000);
        ReceiptHeader header = new ReceiptHeader(auction, shard, new LaneId(2, 2), 8, 40, 0, Digest.ZERO, link);
        Digest statement = header.digest();
        CertifiedHeader next = new CertifiedHeader(header, certificate(shard, statement, 1, 2, 3));
        MerkleTree.Path path = tree.path(0);
        List<Vote> two = certificate(shard, statement, 1, 2).votes();
        Vote behind = vote(shard, statement, 3, BOOTS.with(2, 1));
        Vote ahead = vote(shard, statement, 3, BOOTS.with(2, 3));
        Vote stranger =
                new Vote(3, behind.timeNs(), behind.boots(), key("stranger").sign(statement));
        List<Digest> longer =
                Stream.concat(path.siblings().stream(), Stream.of(Digest.ZERO)).toList();
        return List.of(
                good("a receipt", new Receipt(next, path)),
                good("a voter that has missed a boot", receipt(header, with(two, behind), path)),
                bad("a voter that knows a later boot", receipt(header, with(two, ahead), path)),
                bad("a forged vote", receipt(header, with(two, stranger), path)),
                bad("too few votes", receipt(header, Certificate.of(two), path)),
                bad("too many votes", receipt(header, certificate(shard, statement, 1, 2, 3, 4), path)),
                bad("one voter twice", receipt(header, certificate(shard, statement, 1, 2, 2), path)),
                bad("a voter outside the cluster", receipt(header, certificate(shard, statement, 1, 2, 5), path)),
                bad("another shard's votes", receipt(header, certificate(1 - shard, statement, 1, 2, 3), path)),
                bad("another entry's path", new Receipt(next, tree.path(1))),
                bad("another count of leaves", new Receipt(next, new MerkleTree.Path(0, 4, path.siblings()))),
                bad("a path that is too long", new Receipt(next, new MerkleTree.Path(0, 3, longer))));
    }

    private List<Case> malformedListings() {
        byte[] whole = Wire.encode(listing);
        String hex = HexFormat.of().formatHex(whole);
        String north = HexFormat.of().formatHex(Wire.encode("north"));
        return List.of(
                new Case("cut short", false, Arrays.copyOf(whole, whole.length - 1)),
                new Case("a byte left over", false, Arrays.copyOf(whole, whole.length + 1)),
                malformed("a count beyond the end", "7fffffff" + hex.substring(8)),
                malformed("text that is not UTF-8", hex.substring(0, 8) + "ff" + hex.substring(10)),
                malformed("a bool of 2", hex.replace(north + "00", north + "02")),
                malformed("money above 2^53", hex.replace("0020000000000000", "0020000000000001")));
    }

    private Result result(List<ProvedPage> pages, Offer winner) {
        return new Result(
                auction,
                pages.stream()
                        .map(page -> page.path()
                                .root(leaf(page.page(), page.amounts()))
                                .orElseThrow())
                        .toList(),
                List.of(
                        new LotResult("north", Optional.empty(), 0, Optional.empty()),
                        new LotResult("coast", Optional.of(Money.ZERO), 0, Optional.empty()),
                        new LotResult("valley", Optional.of(new Money(120_000)), 6, Optional.of(winner))));
    }

    private static ProvedPage page(int shard, List<Standing> standings, long... cents) {
        List<Page.Row> rows = IntStream.range(0, cents.length)
                .mapToObj(i -> new Page.Row(
                        SEEDS.hash(shard, i),
                        ACCOUNT,
                        DEPOSIT,
                        new Rank(CLOSE_NS - 10 + i, shard, new LaneId(1, 1), 1, i),
                        Optional.of(SEEDS.hash(i)).filter(_ -> standings.get(i) == Standing.APPLIED),
                        standings.get(i)))
                .toList();
        Page page = new Page(shard, 2, 0, rows.size(), rows);
        ByteBuffer amounts = ByteBuffer.allocate(cents.length * Long.BYTES);
        amounts.asLongBuffer().put(cents);
        MerkleTree tree = MerkleTree.of(List.of(SEEDS.hash(0), SEEDS.hash(1), leaf(page, amounts.array())));
        return new ProvedPage(page, amounts.array(), tree.path(2));
    }

    private static Digest leaf(Page page, byte[] amounts) {
        return Page.leaf(Page.digest(Wire.encode(page)), amounts, Optional.empty());
    }

    /** As an auction of an earlier release may hold it. */
    private Sealed plain(Money amount) {
        Sealer.Value bid = Sealer.Value.bid(bidder, 2, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK, amount, DEPOSIT);
        return sealed(new EarlierSealer(sealer).plain(List.of(bid), new Random(1)), bid);
    }

    private Sealed change(Optional<Money> amount, int msBeforeTheClose) {
        Sealer.Value value = new Sealer.Value(
                bidder,
                2,
                Line.startOf(first.slot()),
                Revision.at(CLOSE_NS - msBeforeTheClose * 1_000_000L),
                Entries.NO_MARK,
                amount,
                amount.isPresent() ? DEPOSIT : Money.ZERO);
        return sealed(sealer.seal(List.of(value), new Random(msBeforeTheClose)), value);
    }

    private Sealed sealed(Entries entry, Sealer.Value value) {
        return new Sealed(
                value.lot(), value.amount(), value.deposit(), entry.slot(auction, bidder.shard(), 0), entry.bytes());
    }

    private Certificate certificate(int shard, Digest statement, int... validators) {
        return Certificate.of(IntStream.of(validators)
                .mapToObj(validator -> vote(shard, statement, validator, BOOTS))
                .toList());
    }

    private Vote vote(int shard, Digest statement, int validator, Boots boots) {
        return Vote.cast(
                cluster, shard, statement, validator, CLOSE_NS + validator, boots, key("validator-" + validator));
    }

    private static Certificate with(List<Vote> votes, Vote another) {
        return Certificate.of(Stream.concat(votes.stream(), Stream.of(another)).toList());
    }

    private static Receipt receipt(ReceiptHeader header, Certificate certificate, MerkleTree.Path path) {
        return new Receipt(new CertifiedHeader(header, certificate), path);
    }

    private static Case good(String name, Object value) {
        return new Case(name, true, Wire.encode(value));
    }

    private static Case bad(String name, Object value) {
        return new Case(name, false, Wire.encode(value));
    }

    private static Case malformed(String name, String hex) {
        return new Case(name, false, HexFormat.of().parseHex(hex));
    }

    private static SigningKey key(String name) {
        return SigningKey.fromSeed(SEEDS.hash(name).bytes());
    }

    @Test
    void theFirstOfManyShardsHasNoAccounts() {
        assertEquals(
                IntStream.range(1, 20).boxed().toList(),
                shardsOfNumbers().distinct().sorted().toList());
    }

    @Test
    void anEarlierReleasesRosterKeepsItsRule() {
        Roster now = manyShards().roster();
        byte[] stored =
                Wire.encode(new StoredRoster(now.name(), 2, 3, 20, now.exchange(), now.predecessor(), now.members()));
        Cluster old = new Cluster(Wire.decode(Roster.class, stored), cluster.key());

        assertArrayEquals(stored, Wire.encode(old.roster()));
        assertNotEquals(manyShards().id(), old.id());
        assertEquals(
                20,
                IntStream.range(0, 500)
                        .map(n -> old.shardOf("a" + n))
                        .distinct()
                        .count());
    }

    public record StoredRoster(
            String name,
            int epoch,
            int threshold,
            int shards,
            VerifyingKey exchange,
            Optional<Digest> predecessor,
            List<Roster.Member> members) {}

    private Stream<Integer> shardsOfNumbers() {
        return IntStream.range(0, 500).mapToObj(n -> "a" + n).map(manyShards()::shardOf);
    }

    private Cluster manyShards() {
        Roster old = cluster.roster();
        List<Roster.Member> members = old.members().stream()
                .map(one -> new Roster.Member(
                        one.name(),
                        one.identity(),
                        one.tlsPin(),
                        Collections.nCopies(20, one.endpoints().getFirst())))
                .toList();
        return new Cluster(
                new Roster(old.name(), 2, 3, 20, old.exchange(), Optional.of(cluster.id()), members).under(Edition.V4),
                cluster.key());
    }

    /** Three of four, in two shards, with the key shared by the polynomial 7 + 5x + 3x^2. */
    private Cluster successor() {
        Roster old = cluster.roster();
        return new Cluster(
                new Roster(
                                old.name(),
                                2,
                                old.threshold(),
                                old.shards(),
                                old.exchange(),
                                Optional.of(cluster.id()),
                                old.members())
                        .under(Edition.V4),
                cluster.key());
    }

    public static Cluster cluster() {
        List<Roster.Member> members = IntStream.rangeClosed(1, 4)
                .mapToObj(i -> new Roster.Member(
                        "validator-" + i,
                        key("validator-" + i).verifyingKey(),
                        SEEDS.hash("pin", i),
                        Stream.of("a", "b")
                                .map(shard -> new Roster.Endpoint(shard + i + ".example", 7000, 7001))
                                .toList()))
                .toList();
        List<Element> points = Group.standard()
                .generator()
                .multiply(IntStream.rangeClosed(0, 4)
                        .mapToObj(x -> Scalar.of(7L + 5L * x + 3L * x * x))
                        .toList())
                .elements();
        return new Cluster(
                new Roster("vectors", 1, 3, 2, key("exchange").verifyingKey(), members).under(Edition.V4),
                new ThresholdKey(3, points.getFirst(), points.subList(1, 5)));
    }
}
