package gavel.rehearsal;

import gavel.client.Bidding;
import gavel.client.Fate;
import gavel.client.Reader;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Product;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.rehearsal.load.Observer;
import gavel.rehearsal.load.Traders;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.LotRow;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A small auction on a running cluster, told as it happens. */
public final class Demo {
    private static final Duration SHORTEST_BIDDING = Duration.ofSeconds(12);
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(60);
    private static final Money DEPOSIT = new Money(500_000);
    private static final List<LotRow> LOTS = List.of(
            new LotRow("north", 120_000),
            new LotRow("coast", 90_000),
            new LotRow("valley", 300_000),
            new LotRow("border", 100));
    private static final Map<String, Product> DIVISIBLE = Map.of("border", Product.megawatts(100, 60));
    private static final List<AccountRow> ACCOUNTS = Stream.of("hydro", "solar", "wind")
            .map(name -> new AccountRow(name, 2_000_000))
            .toList();
    /** A clear win, a tie, a bid above its deposit, a lot that misses its reserve, and three bids that share one. */
    private static final List<Bid> BIDS = List.of(
            new Bid(0, 0, 150_000, 0),
            new Bid(1, 0, 184_050, 0),
            new Bid(2, 0, 600_000, 0),
            new Bid(2, 1, 110_000, 0),
            new Bid(0, 1, 110_000, 0),
            new Bid(1, 2, 250_000, 0),
            new Bid(0, 3, 1_250, 60),
            new Bid(1, 3, 840, 70),
            new Bid(2, 3, 515, 30));

    /** @param megawatts 0 on a lot that is sold whole */
    private record Bid(int account, int lot, long cents, int megawatts) {}

    private final Observer observer;
    private final Cluster cluster;
    private final SigningKey exchange;
    private final Consumer<String> say;

    public Demo(Observer observer, SigningKey exchange, Consumer<String> say) {
        this.observer = observer;
        this.exchange = exchange;
        this.say = say;
        cluster = observer.client().cluster();
    }

    /** Returns each lot's verified result. */
    public List<LotResult> run() {
        Traders traders = new Traders(cluster, Digest.fromBytes(exchange.seed()), ACCOUNTS);
        observer.enrol(exchange, ACCOUNTS, traders);
        Duration bidding =
                Collections.max(List.of(SHORTEST_BIDDING, trial(traders).multipliedBy(2)));
        Listing listing = listing("demo", bidding);
        Digest auction = listing.id(cluster);
        observer.list(exchange, listing, LOTS);
        say.accept("%nThe exchange listed %d lots with sealed reserves. Bidding closes in %d s."
                .formatted(LOTS.size(), bidding.toSeconds()));
        for (Bid bid : BIDS) {
            say.accept("  %-5s bids %7s on %-6s %-9s  %s"
                    .formatted(
                            ACCOUNTS.get(bid.account()).name(),
                            new Money(bid.cents()),
                            LOTS.get(bid.lot()).name(),
                            bid.megawatts() == 0 ? "" : "for " + bid.megawatts() + " MW",
                            place(listing, traders, bid)));
        }
        CertifiedResult result = awaitResult(listing);
        for (int lot = 0; lot < LOTS.size(); lot++) {
            Reader reader = observer.client().reader();
            tell(result.result().lots().get(lot), await(reader.rows(await(reader.lot(auction, lot)))));
        }
        say.accept("%nA bid sent after the close is %s.".formatted(place(listing, traders, BIDS.getFirst())));
        return result.result().lots();
    }

    /** How long this machine takes to list the lots and take the bids. All the validators share its cores. */
    private Duration trial(Traders traders) {
        say.accept("Timing a trial auction, to see how long this machine needs for the bids...");
        long startNs = System.nanoTime();
        Listing trial = listing("trial", Duration.ofHours(1));
        observer.list(exchange, trial, LOTS);
        BIDS.forEach(bid -> place(trial, traders, bid));
        await(observer.client()
                .exchange(exchange)
                .order(new Instruction.Cancel(trial.id(cluster), "It was only timed")));
        return Duration.ofNanos(System.nanoTime() - startNs);
    }

    private static Listing listing(String kind, Duration bidding) {
        return new Listing(
                kind + "-" + Instant.now().getEpochSecond(),
                Times.nowNs() + bidding.toNanos(),
                LOTS.stream()
                        .map(lot -> new Listing.Lot(
                                lot.name(),
                                Optional.ofNullable(DIVISIBLE.get(lot.name())),
                                Optional.empty(),
                                Money.ZERO,
                                Money.MAX))
                        .toList());
    }

    private String place(Listing listing, Traders traders, Bid bid) {
        Sealer.Bidder bidder = traders.bidder(bid.account());
        Bidding bidding = observer.client().bidding(listing.id(cluster), listing.closeNs(), bidder.shard());
        Sealer.Value value = Sealer.Value.bid(
                        bidder,
                        bid.lot(),
                        Line.FIRST,
                        Revision.at(Times.nowNs()),
                        Entries.NO_MARK,
                        new Money(bid.cents()),
                        DEPOSIT)
                .withMegawatts(bid.megawatts());
        Entries sealed = bidding.sealer().seal(List.of(value), new SecureRandom());
        String body = HexFormat.of().formatHex(sealed.ciphertext(0).body(), 0, 6);
        return switch (await(bidding.send(sealed).getFirst())) {
            case Fate.Acknowledged _ ->
                "validators see %s..., and %d sign its receipt".formatted(body, cluster.quorum());
            case Fate.Refused(Reason reason) -> "refused: " + reason.explanation();
            case Fate.Unknown(Optional<Reason> objection)
            when objection.isPresent() -> "not taken: " + objection.get().explanation();
            default -> "not acknowledged";
        };
    }

    /** Asks every validator for the result from now on, which shows that none has one before the close. */
    private CertifiedResult awaitResult(Listing listing) {
        Digest auction = listing.id(cluster);
        List<CompletableFuture<CertifiedResult>> polls = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> observer.client().reader().resultFrom(validator, auction))
                .toList();
        say.accept("%nAsking all %d validators to open the lots, again and again...".formatted(cluster.size()));
        CertifiedResult result =
                (CertifiedResult) await(CompletableFuture.anyOf(polls.toArray(CompletableFuture[]::new)));
        long afterCloseMs = (Times.nowNs() - listing.closeNs()) / 1_000_000;
        polls.forEach(poll -> poll.cancel(false));
        if (afterCloseMs < 0) {
            throw new IllegalStateException("a lot opened before the close");
        }
        say.accept(
                "Nothing opened before the close. %d ms after it, every lot did, in a result verified here against %d signatures."
                        .formatted(afterCloseMs, cluster.quorum()));
        return result;
    }

    private void tell(LotResult lot, List<RevealedRow> rows) {
        say.accept("%n%s, reserve %s: %s"
                .formatted(
                        lot.lot(),
                        lot.reserve().map(Money::toString).orElse("unopenable"),
                        lot.winner()
                                .map(offer -> "sold to " + offer.account() + " for " + offer.amount())
                                .or(() -> lot.cleared()
                                        .flatMap(cleared -> cleared.price()
                                                .map(price -> "%d MW sold, and every winner pays %s for each MWh"
                                                        .formatted(cleared.soldMw(), price))))
                                .orElse("unsold")));
        for (RevealedRow row : rows) {
            boolean tied = row.status() == Status.LOST
                    && row.amount().equals(lot.winner().map(Offer::amount));
            say.accept("  %-5s %7s  %s%s"
                    .formatted(
                            row.account(),
                            row.amount().map(Money::toString).orElse(""),
                            row.status(),
                            tied
                                    ? " the tie to an earlier receipt"
                                    : row.megawatts()
                                            .filter(mw -> mw.filled() > 0)
                                            .map(mw -> " %d of its %d MW".formatted(mw.filled(), mw.quantity()))
                                            .orElse("")));
        }
    }

    private static <T> T await(CompletableFuture<T> answer) {
        return answer.orTimeout(ANSWER_WITHIN.toSeconds(), TimeUnit.SECONDS).join();
    }
}
