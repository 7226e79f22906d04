package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Four real validators in two shards, on which a test sells megawatts. */
final class MarketDay implements AutoCloseable {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Each is on a line of its own. */
    record Bid(String account, int lot, long priceCents, int mw, long depositCents) {}

    /** An auction whose bids all have receipts. */
    record Sale(Digest id, List<Digest> slots) {}

    /** @param rows in the order of the bids */
    record Outcome(List<LotResult> lots, List<RevealedRow> rows, Export export) {}

    final LocalRoster roster;
    final Cluster cluster;
    private final Path folder;
    private final List<Node> nodes;
    private final Network network;
    private final Client client;
    private final Exchange exchange;
    private final Map<String, SigningKey> keys = new LinkedHashMap<>();

    MarketDay(Path folder) throws Exception {
        this.folder = folder;
        this.roster = LocalRoster.create(folder, 4, 3, 2);
        this.cluster = roster.holdCeremony();
        this.nodes = TwoDays.start(roster, cluster);
        this.network = new Network(cluster);
        this.client = network.client();
        this.exchange = client.exchange(LocalRoster.EXCHANGE);
    }

    void enrol(Map<String, Long> fundsCents) {
        fundsCents.keySet().forEach(name -> keys.put(name, SigningKey.generate(RANDOM)));
        order(new Instruction.Enrol(keys.entrySet().stream()
                .map(key ->
                        new Instruction.Enrolment(key.getKey(), key.getValue().verifyingKey(), Optional.empty()))
                .toList()));
        order(new Instruction.Credit(
                "funds",
                fundsCents.entrySet().stream()
                        .map(funds -> new Instruction.Transfer(funds.getKey(), new Money(funds.getValue())))
                        .toList()));
    }

    void order(Instruction instruction) {
        exchange.order(instruction).join();
    }

    Sale sell(Listing listing, List<Money> reserves, List<Bid> bids) {
        exchange.list(listing, reserves).join();
        Digest id = listing.id(cluster);
        Digest[] slots = new Digest[bids.size()];
        for (int shard : List.of(0, 1)) {
            Bidding bidding = client.bidding(id, listing.closeNs(), shard);
            List<Integer> own = IntStream.range(0, bids.size())
                    .filter(at -> cluster.shardOf(bids.get(at).account) == shard)
                    .boxed()
                    .toList();
            Entries entries = bidding.sealer()
                    .seal(own.stream().map(at -> value(bids.get(at), at + 1)).toList(), RANDOM);
            assertThat(Futures.all(bidding.send(entries)).join())
                    .isNotEmpty()
                    .hasOnlyElementsOfType(Fate.Acknowledged.class);
            IntStream.range(0, own.size()).forEach(i -> slots[own.get(i)] = entries.slot(id, shard, i));
        }
        return new Sale(id, new ArrayList<>(List.of(slots)));
    }

    /** Sends these bids of one account as a set, on further lines. Returns the members' receipts, and then the commit's if it is sent. */
    List<ReceiptFile> sendSet(Sale sale, long closeNs, boolean committed, Bid... bids) {
        int shard = cluster.shardOf(bids[0].account);
        Bidding bidding = client.bidding(sale.id, closeNs, shard);
        Sealer.SealedSet set = bidding.sealer()
                .sealSet(
                        IntStream.range(0, bids.length)
                                .mapToObj(at -> value(bids[at], sale.slots.size() + at + 1))
                                .toList(),
                        RANDOM);
        List<ReceiptFile> receipts = new ArrayList<>();
        for (Entries entries : committed ? List.of(set.members(), set.commit()) : List.of(set.members())) {
            List<Fate> fates = Futures.all(bidding.send(entries)).join();
            for (int at = 0; at < fates.size(); at++) {
                receipts.add(new ReceiptFile(
                        entries.slot(sale.id, shard, at), ((Fate.Acknowledged) fates.get(at)).receipt()));
            }
        }
        receipts.subList(0, bids.length).forEach(receipt -> sale.slots.add(receipt.slot()));
        return receipts;
    }

    Fate fate(Sale sale, Digest slot) {
        return client.reader()
                .fates(client.reader().result(sale.id).join().result().summary(), 0, List.of(slot))
                .join()
                .getFirst();
    }

    /** Waits for the settlement, and reads everything as a stranger and an auditor would. */
    Outcome outcome(Sale sale) throws Exception {
        client.reader().end(sale.id).join();
        CertifiedResult result = client.reader().result(sale.id).join();
        Map<Digest, RevealedRow> rows = new ConcurrentHashMap<>();
        for (int shard : List.of(0, 1)) {
            client.reader()
                    .rows(result, shard, run -> run.forEach(row -> rows.put(row.slot(), row)))
                    .join();
        }
        assertThat(rows).containsOnlyKeys(sale.slots);
        Export export = new Export(folder.resolve(sale.id.toString()));
        Exporter.export(client, sale.id, new Credential.Key(LocalRoster.EXCHANGE), export, Progress.NONE);
        return new Outcome(
                result.result().lots(), sale.slots.stream().map(rows::get).toList(), export);
    }

    /** All that the account has paid, by the log in this export. */
    long chargedCents(Export export, String account) {
        return export.read(Export.LOG)
                .getFirst()
                .replay(cluster)
                .account(account)
                .orElseThrow()
                .charged()
                .cents();
    }

    @Override
    public void close() {
        network.close();
        nodes.forEach(Node::close);
    }

    private Sealer.Value value(Bid bid, int line) {
        Sealer.Bidder bidder =
                new Sealer.Bidder(Objects.requireNonNull(keys.get(bid.account)), cluster.shardOf(bid.account));
        return Sealer.Value.bid(
                        bidder,
                        bid.lot,
                        Line.numbered(line),
                        Revision.EARLIEST,
                        Entries.NO_MARK,
                        new Money(bid.priceCents),
                        new Money(bid.depositCents))
                .withMegawatts(bid.mw);
    }
}
