package gavel.rehearsal;

import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.rehearsal.cluster.ClusterFolder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A funded account and an open auction on a test cluster, for trying the trader's commands. */
public record Practice(AccountFolder account, Listing listing) {
    public static final Duration BIDDING = Duration.ofMinutes(10);

    private static final String ACCOUNT = "you";
    private static final Money FUNDS = new Money(10_000_000);
    private static final Money DEPOSIT = new Money(500_000);
    private static final Money RESERVE = new Money(100_000);

    public static Practice open(Client client, ClusterFolder cluster) {
        AccountFolder account = AccountFolder.create(cluster.dir().resolve(ACCOUNT), ACCOUNT);
        Instant close = Instant.now().plus(BIDDING).truncatedTo(ChronoUnit.SECONDS);
        Listing listing = new Listing(
                "practice-" + close.getEpochSecond(),
                Times.toNs(close),
                Stream.of("north", "coast", "valley")
                        .map(lot -> new Listing.Lot(lot, Optional.of(DEPOSIT), Money.ZERO, DEPOSIT))
                        .toList());
        Exchange exchange = client.exchange(cluster.exchange());
        require(exchange.order(new Instruction.Enrol(List.of(
                new Instruction.Enrolment(ACCOUNT, account.keys().getFirst().verifyingKey(), Optional.empty())))));
        require(exchange.order(new Instruction.Credit("practice", List.of(new Instruction.Transfer(ACCOUNT, FUNDS)))));
        require(exchange.list(listing, listing.lots().stream().map(_ -> RESERVE).toList()));
        return new Practice(account, listing);
    }

    private static void require(CompletableFuture<Outcome> order) {
        if (Futures.await(order) instanceof Outcome.Refused refused) {
            throw new IllegalArgumentException("this cluster cannot take a practice auction: " + refused.explanation());
        }
    }
}
