package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import gavel.cli.Weather.Held;
import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One account in a {@link Venue}, with an auction of its own name, and all that a test can do with them. */
final class Player {
    static final String LOTS = "lot,reserve,deposit,lowest,highest\nnorth,1,500,10,400\nsouth,1,500,,\neast,1,500,,";
    static final String SIDE_LOTS = "lot,reserve,deposit\nwest,1,500";

    private static final Set<Status> OFFERS = Set.of(Status.WON, Status.LOST, Status.UNFUNDED, Status.OVER_DEPOSIT);

    final String name;
    final Path home;

    private final Venue venue;
    private final List<String> auctions = new ArrayList<>();
    private final Set<Held> held = new LinkedHashSet<>();
    private final List<String> story = new ArrayList<>();

    Player(Venue venue, String name, int euros, Instant close) {
        this.venue = venue;
        this.name = name;
        this.home = venue.enrol(name, euros);
        list(name, LOTS, close);
    }

    /** The name of a second auction, which closes with the first. */
    String listSide() {
        list(name + "-side", SIDE_LOTS, close());
        return auctions.getLast();
    }

    private void list(String auction, String lots, Instant close) {
        venue.ok("exchange", "list", venue.file(lots), "--name", auction, "--close", close);
        auctions.add(auction);
    }

    AuctionInfo auction() {
        return Futures.await(venue.client().reader().auction(name));
    }

    Instant close() {
        return Times.instant(auction().closeNs());
    }

    void postpone(String lots) {
        Instant later = close().plus(Duration.ofHours(1));
        venue.ok(
                "exchange",
                "postpone",
                venue.file(lots),
                "--name",
                name,
                "--id",
                auction().id(),
                "--close",
                later,
                "--reason",
                "Fog");
    }

    /** A new folder that is made from the key files of another. */
    Path bareKey(Path from) throws IOException {
        Path fresh = Files.createTempDirectory(home.getParent(), "bare");
        addKeys(from, fresh);
        return fresh;
    }

    void addKeys(Path from, Path to) {
        IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> from.resolve("key-" + number + ".json"))
                .takeWhile(Files::exists)
                .forEach(key -> venue.ok("account", "create", name, "--dir", to, "--from-key", key));
    }

    Ran run(Path folder, Set<Fault> faults, List<String> words) {
        Ran ran = during(faults, () -> venue.run(Map.of("--account", folder, "--auction", name), words));
        tell("%s%s: %s%n    %sexit %d"
                .formatted(
                        folder.equals(home) ? "main" : folder.getFileName(),
                        faults,
                        String.join(" ", words),
                        (ran.out() + ran.err()).replace("\n", "\n    "),
                        ran.exit()));
        assertThat(ran.exit()).as(this::story).isNotEqualTo(Exit.BUG.code());
        return ran;
    }

    Ran run(Path folder, String command) {
        return run(folder, Set.of(), List.of(command.split(" ")));
    }

    /** Sends what the folder has stored and has no answer to, as a desk does when it starts. */
    void resend(Path folder) {
        tell("resends from " + folder);
        try (Client client = venue.newClient()) {
            Trader trader = new Trader(client, AccountFolder.open(folder));
            trader.auctions();
            trader.unfinished().forEach(auction -> trader.bids(auction).resend(Progress.NONE));
        }
    }

    <T> T during(Set<Fault> faults, Supplier<T> work) {
        return venue.weather.with(faults, held::addAll, work);
    }

    /** Delivers the first entries that were held, one at a time, and returns how many of them got a receipt. */
    int deliver(int most) {
        int taken = 0;
        for (Held next : held.stream().limit(most).toList()) {
            held.remove(next);
            Fate fate = Futures.await(bidding(next).send(next.entry()).getFirst());
            tell("a held entry arrives: " + fate.against().map(Object::toString).orElse("taken"));
            taken += fate.rank().isPresent() ? 1 : 0;
        }
        return taken;
    }

    /** Gives each held entry to a validator of its own, which takes it before it has counted the others. */
    void deliverApart() {
        List<Held> all = List.copyOf(held);
        venue.weather.keepApart(all.size());
        Futures.await(Futures.all(IntStream.range(0, all.size())
                .mapToObj(i -> bidding(all.get(i)).post(i + 1, all.get(i).entry()))
                .toList()));
        assertThat(deliver(all.size())).as(this::story).isEqualTo(all.size());
    }

    private Bidding bidding(Held entry) {
        return venue.client().bidding(entry.auction(), auction().closeNs(), 0);
    }

    void awaitCounted() throws Exception {
        CountedDeposits.await(
                venue.client().cluster(), name, AccountFolder.open(home).keys().getFirst());
    }

    /** The bids that a folder lists in a state, such as "north 50". */
    static List<String> listed(Ran json, String field, String value) {
        return Venue.json(json.out())
                .valueStream()
                .filter(bid -> bid.path(field).asText().equals(value))
                .map(bid -> bid.path("lot").asText() + " "
                        + euros(bid.path("amount").asText()))
                .toList();
    }

    /** Waits for the results. */
    void closeAll() {
        venue.advanceTo(close());
        auctions.forEach(auction -> Futures.await(venue.client()
                .reader()
                .end(Futures.await(venue.client().reader().auction(auction)).id())));
    }

    /**
     * The account's bids that competed, by the published rows alone: "north 50" if it won, and otherwise with its status.
     * The ledger must have charged exactly those that won.
     */
    List<String> charged() {
        closeAll();
        List<RevealedRow> offers = auctions.stream()
                .flatMap(this::rows)
                .filter(row -> row.account().equals(name) && OFFERS.contains(row.status()))
                .toList();
        long won = offers.stream()
                .filter(row -> row.status() == Status.WON)
                .mapToLong(row -> row.amount().orElseThrow().cents())
                .sum();
        assertThat(venue.charged(name)).as(this::story).isEqualTo(new Money(won));
        return offers.stream()
                .map(row -> row.lot() + " " + euros(row.amount().orElseThrow().toString())
                        + (row.status() == Status.WON ? "" : " " + row.status()))
                .toList();
    }

    private Stream<RevealedRow> rows(String named) {
        var reader = venue.client().reader();
        AuctionInfo auction = Futures.await(reader.auction(named));
        return IntStream.range(0, auction.lots())
                .mapToObj(lot -> Futures.await(reader.rows(Futures.await(reader.lot(auction.id(), lot)))))
                .flatMap(List::stream);
    }

    private static String euros(String amount) {
        return amount.isEmpty()
                ? "?"
                : new BigDecimal(amount).stripTrailingZeros().toPlainString();
    }

    void tell(String event) {
        story.add(event);
    }

    String story() {
        return name + ":\n" + String.join("\n", story) + "\n";
    }
}
