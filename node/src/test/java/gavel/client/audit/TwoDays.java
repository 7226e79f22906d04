package gavel.client.audit;

import static org.assertj.core.api.Assertions.catchThrowable;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.History;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.Result;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two auctions run on real processes in two shards, and exported: one with no bids, then one with all kinds. Both are
 * listed after an earlier one has settled, so the second is open in the checkpoint that follows the first.
 */
public final class TwoDays {
    static final int LINES = 150;
    private static final int BEST_CENTS = 202;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Money DEPOSIT = new Money(1_000);

    final Cluster cluster;
    final Export earlier;
    final Export quiet;
    final Export busy;
    final Digest auction;
    final List<ReceiptFile> receipts = new ArrayList<>();

    /** The slots of the south lot in shard 0 that a validator gives anyone shares of. */
    final List<Digest> shared = new ArrayList<>();

    /** What an export with an account's pass in place of the exchange's failed with. */
    final Throwable refusal;

    /** How an export ended whose pass ran out halfway. */
    final Throwable expiry;

    private final LocalRoster roster;

    TwoDays(Path folder) throws Exception {
        roster = LocalRoster.create(folder, 4, 3, 2);
        cluster = roster.holdCeremony();
        earlier = new Export(folder.resolve("earlier"));
        quiet = new Export(folder.resolve("quiet"));
        busy = new Export(folder.resolve("busy"));
        List<Node> nodes = start(roster, cluster);
        try (Network network = new Network(cluster)) {
            Client client = network.client();
            Exchange exchange = client.exchange(LocalRoster.EXCHANGE);
            List<Sealer.Bidder> bidders =
                    List.of(enrol(exchange, name(cluster, "trader", 0)), enrol(exchange, name(cluster, "trader", 1)));
            Sealer.Bidder robbed = enrol(exchange, name(cluster, "robbed", 0));
            Sealer.Bidder suspended = enrol(exchange, name(cluster, "suspended", 0));
            Digest before = list(exchange, "earlier", 2).id(cluster);
            client.reader().end(before).join();
            Listing first = list(exchange, "quiet", 2);
            Listing second = list(exchange, "busy", 12);
            auction = second.id(cluster);
            List<Bidding> shards = IntStream.range(0, 2)
                    .mapToObj(shard -> client.bidding(auction, second.closeNs(), shard))
                    .toList();
            bidders.forEach(bidder -> bid(shards.get(bidder.shard()), bidder));
            // The first keeps its rank in the tie for the north lot.
            send(shards.getFirst(), List.of(bid(bidders.getFirst(), 2, 2, BEST_CENTS)));
            bar(exchange, shards.getFirst(), robbed, suspended);
            client.reader().end(auction).join();
            for (int page = 0; page < 2; page++) {
                Entries entries = client.reader()
                        .shares(2, 0, auction, 1, page)
                        .join()
                        .sealed()
                        .entries();
                IntStream.range(0, entries.count()).forEach(i -> shared.add(entries.slot(auction, 0, i)));
            }
            // The export must not need any one validator.
            nodes.removeFirst().close();
            Credential own = new Credential.Key(LocalRoster.EXCHANGE);
            Exporter.export(client, before, own, earlier, Progress.NONE);
            Exporter.export(client, first.id(cluster), own, quiet, Progress.NONE);
            Exporter.export(client, auction, own, busy, Progress.NONE);
            Credential traders = new Credential.Key(bidders.getFirst().key());
            refusal = catchThrowable(
                    () -> Exporter.export(client, auction, traders, new Export(folder.resolve("no")), Progress.NONE));
            ExpiringPass expiring = new ExpiringPass();
            expiry = catchThrowable(
                    () -> Exporter.export(client, auction, expiring, new Export(folder.resolve("late")), expiring));
        } finally {
            nodes.forEach(Node::close);
        }
    }

    Certificate conspire(int shard, Digest statement) {
        return new Conspiracy(roster, cluster).sign(shard, statement);
    }

    void settleFalsely(Export export, Result result) {
        new Conspiracy(roster, cluster).settle(export, result, Optional.empty());
    }

    /** Rewrites the busy day's log to start after the quiet day, from a snapshot that a quorum has changed. */
    void startLate(Export export, UnaryOperator<Snapshot.OpenAuction> change) {
        Snapshot real = quiet.read(Export.LOG).getFirst().replay(cluster).snapshot();
        Snapshot snapshot = new Snapshot(
                real.version(),
                real.height(),
                real.accounts(),
                real.open().stream().map(change).toList(),
                real.ended(),
                real.orders(),
                real.predecessor(),
                real.successor(),
                real.payouts(),
                real.upgrade(),
                real.inheritedNames(),
                real.lines(),
                real.v5(),
                real.v6());
        Checkpoint checkpoint = Checkpoint.of(
                snapshot, quiet.read(Export.BALANCES).getFirst().checkpoint().block(), snapshot.pages());
        List<Block> blocks = export.read(Export.LOG).getFirst().blocks().stream()
                .filter(block -> block.height() > real.height())
                .toList();
        CertifiedCheckpoint base = new CertifiedCheckpoint(checkpoint, conspire(0, checkpoint.statement()));
        export.write(Export.LOG, List.of(new History(Optional.of(base), snapshot.pages(), blocks)));
    }

    void logFalsely(Export export, UnaryOperator<Command> change) {
        new Conspiracy(roster, cluster).log(export, change);
    }

    public static List<Node> start(LocalRoster roster, Cluster cluster) throws IOException {
        List<Node> nodes = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            NodeConfig first = roster.config(validator);
            NodeConfig second =
                    new NodeConfig(first.cluster(), first.keys(), first.data().resolveSibling("data-1"), 1);
            Node.genesis(second);
            nodes.add(Node.start(first));
            nodes.add(Node.start(second));
        }
        return nodes;
    }

    public static String name(Cluster cluster, String prefix, int shard) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> prefix + "-" + i)
                .filter(one -> cluster.shardOf(one) == shard)
                .findFirst()
                .orElseThrow();
    }

    private Sealer.Bidder enrol(Exchange exchange, String name) {
        SigningKey key = SigningKey.generate(RANDOM);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment(name, key.verifyingKey(), Optional.empty()))))
                .join();
        exchange.order(new Instruction.Credit(name, List.of(new Instruction.Transfer(name, new Money(1_000_000)))))
                .join();
        return new Sealer.Bidder(key, cluster.shardOf(name));
    }

    private static Listing list(Exchange exchange, String name, int seconds) {
        Listing listing = new Listing(
                name,
                Times.nowNs() + Duration.ofSeconds(seconds).toNanos(),
                List.of(Listing.Lot.named("north"), Listing.Lot.named("south")));
        exchange.list(listing, List.of(new Money(100), new Money(900))).join();
        return listing;
    }

    /** Bids of 1 to 150 cents on alternate lots, one over its deposit, a replacement and a withdrawal. */
    private void bid(Bidding bidding, Sealer.Bidder bidder) {
        send(
                bidding,
                IntStream.rangeClosed(1, LINES)
                        .mapToObj(line -> bid(bidder, line, 0, line))
                        .toList());
        send(
                bidding,
                List.of(
                        bid(bidder, LINES + 2, 0, 5_000),
                        bid(bidder, 2, 1, BEST_CENTS),
                        Sealer.Value.withdrawal(bidder, 0, Line.numbered(4), revision(1), Entries.NO_MARK)));
    }

    /** Two bids that would win the south lot are barred. The key that replaces the stolen one then bids on its line. */
    private void bar(Exchange exchange, Bidding bidding, Sealer.Bidder robbed, Sealer.Bidder suspended) {
        send(bidding, List.of(bid(robbed, 1, 9, 999), bid(suspended, 1, 9, 998)));
        SigningKey key = SigningKey.generate(RANDOM);
        exchange.order(new Instruction.Revoke(name(cluster, "robbed", 0), key.verifyingKey()))
                .join();
        exchange.order(new Instruction.Suspend(name(cluster, "suspended", 0), true))
                .join();
        send(bidding, List.of(bid(new Sealer.Bidder(key, 0), 1, 0, 7)));
    }

    private void send(Bidding bidding, List<Sealer.Value> values) {
        Entries entries = bidding.sealer().seal(values, RANDOM);
        List<Fate> fates = Futures.all(bidding.send(entries)).join();
        for (int i = 0; i < fates.size(); i++) {
            receipts.add(new ReceiptFile(
                    entries.slot(auction, values.get(i).bidder().shard(), i),
                    ((Fate.Acknowledged) fates.get(i)).receipt()));
        }
    }

    /** Odd lines are on the south lot. */
    private static Sealer.Value bid(Sealer.Bidder bidder, int line, int ms, int cents) {
        return Sealer.Value.bid(
                bidder, line % 2, Line.numbered(line), revision(ms), Entries.NO_MARK, new Money(cents), DEPOSIT);
    }

    private static Revision revision(int ms) {
        return new Revision(Revision.FIRST_DATE + ms);
    }
}
