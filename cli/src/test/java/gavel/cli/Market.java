package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.former.AccountFolder;
import gavel.client.former.BidStore;
import gavel.client.former.Bids;
import gavel.client.former.Consent;
import gavel.client.former.Note;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster for each class, and commands to give it. Each test has an account and an auction of its own name. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Market {
    static final String LOTS = "lot;reserve;deposit;lowest;highest\nnorth;100;500;10;400\nsouth;100;;;\n";
    static final Consent FURTHER = new Consent(false, true);

    /** Five seconds of pauses, the "few" that are promised. Counting them, not the time, spares a stalled machine. */
    private static final int MOST_POLLS = 50;

    private static final Duration POLL = Duration.ofMillis(100);

    @TempDir
    static Path folder;

    static EmbeddedCluster cluster;
    static Weather weather;
    String name;

    /** When {@link #open}'s auction closes. */
    String close = "+1h";

    /** Whether commands get the test's name as their --auction. */
    boolean namesAuction = true;

    record Ran(int exit, String out, String err) {}

    @BeforeAll
    static void start() throws Exception {
        weather = new Weather();
        cluster = new EmbeddedCluster(folder.resolve("cluster"), 4, 3, weather::clock, weather, weather::lets);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The first reading that is not merely out of date. Any other wrong one is returned, for the caller to fail on. */
    static <T> T onceCurrent(Supplier<T> read, Predicate<T> stale) throws InterruptedException {
        for (int polls = 1; ; polls++) {
            T value = read.get();
            if (!stale.test(value)) {
                return value;
            }
            assertThat(polls).as("readings that were still %s", value).isLessThan(MOST_POLLS);
            Thread.sleep(POLL);
        }
    }

    void enrol(String account) throws IOException {
        name = account;
        ok("exchange enrol %s", file("account", ok("account create %s --dir %s", name, folder.resolve(name))));
        ok(
                "exchange credit %s --reference %s",
                file("credit", "account,amount\n" + name + ",10000\n"), "first-" + name);
    }

    void open(String both) throws IOException {
        enrol(both);
        ok("exchange list %s --name %s --close %s", file("lots", LOTS), name, close);
    }

    /** A backup of the account's folder. */
    Path copy() throws IOException {
        return copy(folder.resolve(name));
    }

    static Path copy(Path from) throws IOException {
        Path to = Files.createTempDirectory(folder, "backup").resolve("copy");
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file).toString()).normalize());
            }
        }
        return to;
    }

    /** Leaves the store as a crash just after sealing would. */
    void loseTheReceipts() throws IOException {
        deleteFromStore(file -> !file.endsWith("1.bids"));
    }

    /** Leaves the store as a crash just after sending would. */
    void loseTheLastAnswer() throws IOException {
        Files.delete(lastStoreFile());
    }

    /** Puts a refusal in the place of the receipt, since validators refuse a checked bid only in a race. */
    void storeAsRefused(String line) throws IOException {
        Digest slot = Digest.fromHex(json(line).path("slot").asText());
        storeRefusal(lastStoreFile(), slot);
    }

    static void storeRefusal(Path file, Digest slot) throws IOException {
        storeRefusal(file, slot, Reason.INSUFFICIENT_FUNDS);
    }

    /** The first entry in the store's last file. */
    BidStore.Sealed lastSealed() throws IOException {
        BidStore.Stored stored = Wire.decode(BidStore.Stored.class, Files.readAllBytes(lastStoreFile()));
        return Wire.decode(BidStore.Change.class, stored.change()).sealed().getFirst();
    }

    static void storeRefusal(Path file, Digest slot, Reason reason) throws IOException {
        store(file, new BidStore.Change(List.of(), List.of(), List.of(new Note.Refused(slot, reason))));
    }

    /** Leaves an entry in the store that no validator has seen. The wish must give its deposit. */
    Entries storeUnsent(Wish wish, int lot, Optional<Change> change) throws IOException {
        return storeUnsent(folder.resolve(name), wish, lot, change);
    }

    Entries storeUnsent(Path account, Wish wish, int lot, Optional<Change> change) throws IOException {
        Path store = Files.createDirectories(storeOf(account));
        Digest auction = Digest.fromHex(store.getFileName().toString());
        Sealer.Bidder bidder = new Sealer.Bidder(
                AccountFolder.open(folder.resolve(name)).keys().getFirst(), 0);
        Sealer.Draft draft =
                new Sealer.Draft(bidder, lot, wish.amount(), wish.deposit().orElseThrow(), change);
        Entries entry = new Sealer(cluster.folder().cluster(), auction).bids(List.of(draft), new SecureRandom());
        BidStore.Sealed sealed = new BidStore.Sealed(entry.slot(auction, 0, 0), entry, wish);
        store(
                store.resolve((filesIn(store) + 1) + ".bids"),
                new BidStore.Change(List.of(sealed), List.of(), List.of()));
        return entry;
    }

    private static void store(Path file, BidStore.Change content) throws IOException {
        byte[] change = Wire.encode(content);
        Digest checksum = new Domain("bid-store").hashRaw(change, 0, change.length);
        Files.write(file, Wire.encode(new BidStore.Stored(1, checksum, change)));
    }

    /** A link to nowhere looks like no file, and yet takes the name. */
    static void block(Path file) {
        assertThatCode(() -> Files.createSymbolicLink(file, folder.resolve("nowhere")))
                .doesNotThrowAnyException();
    }

    AuctionInfo auction() {
        return withCluster(client -> Futures.await(client.reader().auction(name)));
    }

    Path storeFile(int number) {
        return storeOf(folder.resolve(name)).resolve(number + ".bids");
    }

    private Path storeOf(Path account) {
        return account.resolve("bids").resolve(auction().id().toString());
    }

    Path lastStoreFile() throws IOException {
        return storeFile(storeFiles());
    }

    int storeFiles() throws IOException {
        return filesIn(storeOf(folder.resolve(name)));
    }

    private static int filesIn(Path store) throws IOException {
        try (Stream<Path> files = Files.list(store)) {
            return (int) files.filter(file -> file.toString().endsWith(".bids")).count();
        }
    }

    /** Keeps one view of the store throughout, as the desk does. */
    <T> T withBids(Function<Bids, T> work) {
        return withBids(folder.resolve(name), work);
    }

    <T> T withBids(Path account, Function<Bids, T> work) {
        return withCluster(client -> work.apply(new Trader(client, AccountFolder.open(account))
                .bids(Futures.await(client.reader().auction(name)))));
    }

    /** The same for instructions that were given a while ago. */
    <T> T given(Duration ago, Function<Bids, T> work) {
        return given(folder.resolve(name), ago, work);
    }

    <T> T given(Path copy, Duration ago, Function<Bids, T> work) {
        InstantSource then = InstantSource.fixed(Instant.now().minus(ago));
        return withCluster(client -> work.apply(new Trader(client, AccountFolder.open(copy), then).bids(auction())));
    }

    /** Replaces a bid as a fast clock would, so that the folder's next changes to it can only count on from there. */
    OwnBid replaceAhead(String lot, int euros) {
        return given(
                Duration.ofMinutes(-30), bids -> bids.replace(lot, new Money(100L * euros), Optional.empty(), false));
    }

    static <T> T withCluster(Function<Client, T> work) {
        try (Network network = new Network(cluster.folder().cluster())) {
            return work.apply(network.client());
        }
    }

    void deleteFromStore(Predicate<Path> which) throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve(name))) {
            for (Path file : files.filter(path -> path.toString().endsWith(".bids"))
                    .filter(which)
                    .toList()) {
                Files.delete(file);
            }
        }
    }

    Path file(String stem, String content) throws IOException {
        return Files.writeString(folder.resolve(stem + ".csv"), content);
    }

    JsonNode json(String line, Object... values) {
        return Json.decode(JsonNode.class, ok(line + " --json", values));
    }

    String ok(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit).as(ran.toString()).isZero();
        return ran.out;
    }

    String refused(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit).as(ran.toString()).isEqualTo(Exit.BAD_INPUT.code());
        return ran.err;
    }

    Ran run(String line, Object... values) {
        var next = Arrays.asList(values).iterator();
        String[] args = Stream.of(line.split(" "))
                .map(word -> word.equals("%s") ? next.next().toString() : word)
                .toArray(String[]::new);
        Map<String, Object> defaults = new HashMap<>(Map.of(
                "--cluster", cluster.folder().clusterFile(),
                "--key", cluster.folder().exchangeKeyFile(),
                "--account", folder.resolve(name)));
        if (namesAuction) {
            defaults.put("--auction", name);
        }
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Gavel.commandLine(args)
                .setDefaultValueProvider(arg ->
                        arg instanceof CommandLine.Model.OptionSpec option && defaults.containsKey(option.longestName())
                                ? defaults.get(option.longestName()).toString()
                                : null)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err, true))
                .execute(args);
        return new Ran(exit, out.toString(), err.toString());
    }
}
