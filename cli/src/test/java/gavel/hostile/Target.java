package gavel.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Gavel;
import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Network;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.node.Jvm;
import gavel.node.NodeConfig;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Role;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Product;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Four validator processes on small heaps, with as many auctions as they take. One has the most lots, and several have large books. */
final class Target implements AutoCloseable {
    /** The validator that gets the floods. */
    static final int VICTIM = 1;

    /** The account whose key the attacker has. */
    static final String MALLORY = "mallory";

    /** An account that the attacker's orders may name. */
    static final String PAWN = "a0";

    private static final String HEAP = "-Xmx384m";
    private static final int BOOKS = 3;
    private static final int ROWS_IN_A_BOOK = 30_000;
    private static final int FEW_LOTS = 100;
    private static final int OTHER_ACCOUNTS = 5_000;
    private static final Duration SHORT_AUCTION = Duration.ofSeconds(20);

    /** Only a hang takes so long. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    /** An auction, and entries that the attacker has sealed for it. */
    record Sale(Digest id, String name, long closeNs, Entries entries) {}

    /** It fails with an ExecutionException if it is to be made again. */
    private interface Attempt {
        void run() throws Exception;
    }

    final Cluster cluster;
    final SigningKey mallory;

    /** The root's, granted ones, a revoked one, an account's and a stranger's. */
    final List<SigningKey> keys = new ArrayList<>();

    /** The last one is about to close, and is followed by another once it has ended. */
    final List<Sale> sales = new ArrayList<>();

    private final Random random;
    private final Map<Path, Process> processes = new LinkedHashMap<>();
    private final SigningKey honest;
    private final Network network;
    private final Client client;
    private final Exchange exchange;
    private long checkedHeight;

    Target(Path dir, long seed) throws Exception {
        this.random = new Random(seed);
        this.mallory = SigningKey.generate(random);
        this.honest = SigningKey.generate(random);
        ClusterFolder folder = ClusterFolder.create(dir, 4, 3, 1, Addresses.loopback());
        List<NodeConfig> configs = EmbeddedCluster.holdCeremony(folder);
        this.cluster = folder.cluster();
        this.network = new Network(cluster);
        this.client = network.client();
        this.exchange = client.exchange(folder.exchange());
        keys.add(folder.exchange());
        for (NodeConfig config : configs) {
            List<String> command = Jvm.validatorCommand(List.of(HEAP, "-Dgavel.cold=true"));
            command.addAll(List.of(
                    Gavel.class.getName(),
                    "validator",
                    "run",
                    config.data().resolveSibling("config.json").toString()));
            Path log = config.data().resolveSibling("validator.log");
            processes.put(
                    log,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(log.toFile())
                            .start());
        }
    }

    static long nowNs() {
        return System.currentTimeMillis() * 1_000_000;
    }

    void enrol() throws Exception {
        await("the start", () -> read(Urls.HEIGHT, Replies.Height.class));
        List<Instruction.Enrolment> accounts =
                new ArrayList<>(List.of(enrolment(MALLORY, mallory), enrolment("honest", honest)));
        IntStream.range(0, OTHER_ACCOUNTS).forEach(i -> accounts.add(enrolment("a" + i, SigningKey.generate(random))));
        order(new Instruction.Enrol(accounts));
        order(new Instruction.Credit(
                "first",
                accounts.stream()
                        .map(it -> new Instruction.Transfer(it.account(), new Money(1L << 40)))
                        .toList()));
        order(new Instruction.Allow(
                List.of(new Instruction.Allowance(MALLORY, 100_000), new Instruction.Allowance("honest", 10_000))));
        for (String name : List.of("kept", "revoked")) {
            keys.add(SigningKey.generate(random));
            order(new Instruction.GrantKey(name, keys.getLast().verifyingKey(), List.of(Role.READ)));
        }
        order(new Instruction.RevokeKey("revoked"));
        keys.addAll(List.of(mallory, SigningKey.generate(random)));
    }

    void fill() throws Exception {
        enrol();
        long farNs = nowNs() + Duration.ofDays(2).toNanos();
        Sale wide = list(Listing.MAX_LOTS_WITH_PRODUCTS, farNs);
        order(new Instruction.Amend(
                wide.id(),
                IntStream.range(0, Listing.MAX_LOTS_WITH_PRODUCTS)
                        .mapToObj(lot -> new Capacity.Level(lot, 90))
                        .toList()));
        while (sales.size() < Ledger.MAX_UNSETTLED - 1) {
            list(FEW_LOTS, farNs);
        }
        list(FEW_LOTS, nowNs() + SHORT_AUCTION.toNanos());
        for (Sale sale : sales.subList(1, 1 + BOOKS)) {
            Sealer.SealedSet book = bidding(sale).sealer().sealBook(bids(mallory, ROWS_IN_A_BOOK), false, random);
            save(sale, book.members());
            save(sale, book.commit());
        }
        client.identify("honest", honest);
    }

    /** Keeps an auction closing, so that requests meet every stage of one. */
    void keepClosing() throws Exception {
        if (client.reader().auction(sales.getLast().name()).get().hasEnded()) {
            list(FEW_LOTS, nowNs() + SHORT_AUCTION.toNanos());
        }
    }

    /** Another account's bid must get its receipt from the victim itself. */
    void requireReceipt() throws Exception {
        Bidding bidding = bidding(sales.get(1 + BOOKS));
        Entries bid = bidding.sealer().seal(bids(honest, 1), random);
        await("a receipt", () -> requireAcknowledged(bidding.post(VICTIM, bid).get()));
    }

    /** No process has stopped, or logged a bug. */
    void requireHealth() throws IOException {
        for (var process : processes.entrySet()) {
            boolean isAlive = process.getValue().isAlive();
            String log = Files.readString(process.getKey());
            assertThat(isAlive && !log.contains("ERROR"))
                    .withFailMessage(() -> "a validator has stopped or failed:\n"
                            + log.substring(Math.max(
                                            0, log.contains("ERROR") ? log.indexOf("ERROR") : log.length() - 1_000))
                                    .lines()
                                    .limit(30)
                                    .toList())
                    .isTrue();
        }
    }

    /** Returns the log's height. */
    long requireLoggedOrdersVerify() throws Exception {
        await("the log", () -> {
            long height = read(Urls.HEIGHT, Replies.Height.class).height();
            while (checkedHeight < height) {
                String address = Urls.withEdition(Urls.BLOCKS + "?from=" + (checkedHeight + 1) + "&to=" + height);
                for (var block : read(address, Replies.Blocks.class).blocks()) {
                    Optional<Order> order = block.body().order();
                    assertThat(order.stream().allMatch(it -> it.verify(cluster)))
                            .as("the order in block %d verifies", block.height())
                            .isTrue();
                    checkedHeight = block.height();
                }
            }
        });
        return checkedHeight;
    }

    long height() {
        return checkedHeight;
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
        network.close();
    }

    private <T> T read(String address, Class<T> type) throws Exception {
        Call call = Call.get(address)
                .authorized(Pass.sign(cluster, keys.getFirst(), nowNs()).header());
        return client.call(VICTIM + 1, 0, call)
                .thenApply(reply -> reply.as(type))
                .get();
    }

    private void await(String what, Attempt attempt) throws Exception {
        long startNs = System.nanoTime();
        for (String last = "no"; ; Thread.sleep(50)) {
            requireHealth();
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .as("the wait for %s, whose last answer was %s", what, last)
                    .isLessThan(PATIENCE);
            try {
                attempt.run();
                return;
            } catch (ExecutionException e) {
                last = e.toString();
            }
        }
    }

    private static Instruction.Enrolment enrolment(String name, SigningKey key) {
        return new Instruction.Enrolment(name, key.verifyingKey(), Optional.empty());
    }

    private void order(Instruction instruction) throws Exception {
        assertThat(exchange.order(instruction).get()).isNotInstanceOf(Outcome.Refused.class);
    }

    private Sale list(int lots, long closeNs) throws Exception {
        Listing listing = new Listing(
                "day-" + sales.size(),
                closeNs,
                IntStream.range(0, lots)
                        .mapToObj(i -> Listing.Lot.named("L" + i).with(Product.megawatts(100, 60)))
                        .toList());
        assertThat(exchange.list(listing, Collections.nCopies(lots, Money.ZERO)).get())
                .isNotInstanceOf(Outcome.Refused.class);
        Digest id = listing.id(cluster);
        Entries entries = client.bidding(id, closeNs, 0).sealer().seal(bids(mallory, 2 * FEW_LOTS), random);
        sales.add(new Sale(id, listing.name(), closeNs, entries));
        return sales.getLast();
    }

    private Bidding bidding(Sale sale) {
        return client.bidding(sale.id(), sale.closeNs(), 0);
    }

    private List<Sealer.Value> bids(SigningKey key, int count) throws Exception {
        Revision now = client.bidding(Digest.ZERO, Long.MAX_VALUE, 0).revision().get();
        Sealer.Bidder bidder = new Sealer.Bidder(key, 0);
        return IntStream.range(0, count)
                .mapToObj(i -> Sealer.Value.bid(
                                bidder,
                                i % FEW_LOTS,
                                Line.numbered(1 + i / FEW_LOTS),
                                now,
                                Entries.NO_MARK,
                                new Money(5),
                                new Money(10))
                        .withMegawatts(1))
                .toList();
    }

    /** Each validator's lane has only its part of the room. */
    private void save(Sale sale, Entries entries) throws Exception {
        int step = cluster.size() * Limits.ENTRIES;
        for (int start = 0; start < entries.count(); start += step) {
            Entries round = entries.slice(start, Math.min(entries.count(), start + step));
            await("a book", () -> {
                List<CompletableFuture<Answers>> sent = IntStream.range(0, Math.ceilDiv(round.count(), Limits.ENTRIES))
                        .mapToObj(i -> bidding(sale)
                                .post(
                                        i + 1,
                                        round.slice(
                                                i * Limits.ENTRIES, Math.min(round.count(), (i + 1) * Limits.ENTRIES))))
                        .toList();
                for (var answers : sent) {
                    requireAcknowledged(answers.get());
                }
            });
        }
    }

    private static void requireAcknowledged(Answers answers) throws ExecutionException {
        for (Answers.Answer answer : answers.answers()) {
            if (!(answer instanceof Answers.Acknowledged)) {
                throw new ExecutionException(answer.toString(), null);
            }
        }
    }
}
