package gavel.rehearsal.years;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Accounts that make the same bids every day. No two amounts are equal, so the order of arrival decides nothing. */
final class Trading {
    static final int ACCOUNTS = 200;
    static final int LOTS = 10;

    private static final Money FUNDS = new Money(1L << 50);
    private static final Money RESERVE = new Money(7);
    private static final Duration BIDDING = Duration.ofSeconds(3);

    private final SecureRandom random = new SecureRandom();
    private final SigningKey exchangeKey;
    private final int bids;
    private final List<SigningKey> keys = IntStream.range(0, ACCOUNTS)
            .mapToObj(_ -> SigningKey.generate(random))
            .toList();

    Trading(SigningKey exchangeKey, int bids) {
        this.exchangeKey = exchangeKey;
        this.bids = bids;
    }

    void openAccounts(Client client) {
        Exchange exchange = client.exchange(exchangeKey);
        accept(exchange.order(new Instruction.Enrol(IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> new Instruction.Enrolment(name(i), keys.get(i).verifyingKey(), Optional.empty()))
                .toList())));
        accept(exchange.order(new Instruction.Credit(
                "opening",
                IntStream.range(0, ACCOUNTS)
                        .mapToObj(i -> new Instruction.Transfer(name(i), FUNDS))
                        .toList())));
    }

    /** Lists an auction, bids in it, and returns once it has settled. */
    Digest holdAuction(Client client, String name) {
        Cluster cluster = client.cluster();
        Listing listing = new Listing(
                name,
                Times.nowNs() + BIDDING.plusMillis(bids / 2).toNanos(),
                IntStream.range(0, LOTS)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        Digest auction = listing.id(cluster);
        accept(client.exchange(exchangeKey).list(listing, Collections.nCopies(LOTS, RESERVE)));
        Futures.all(IntStream.range(0, cluster.shards())
                        .mapToObj(shard -> bid(client.bidding(auction, listing.closeNs(), shard), cluster, shard))
                        .flatMap(List::stream)
                        .toList())
                .join();
        client.reader().end(auction).join();
        return auction;
    }

    static void accept(CompletableFuture<Outcome> order) {
        if (order.join() instanceof Outcome.Refused refused) {
            throw new IllegalStateException("an order was refused: " + refused.explanation());
        }
    }

    private List<CompletableFuture<Fate>> bid(Bidding bidding, Cluster cluster, int shard) {
        List<Sealer.Value> drafts = IntStream.range(0, bids)
                .filter(bid -> cluster.shardOf(name(bid % ACCOUNTS)) == shard)
                .mapToObj(bid -> Sealer.Value.onNewLine(
                        new Sealer.Bidder(keys.get(bid % ACCOUNTS), shard),
                        bid % LOTS,
                        Revision.EARLIEST,
                        new Money(bid + 1),
                        // The last few exceed it, so that rows differ in status.
                        new Money(bids * 99L / 100),
                        random))
                .toList();
        return drafts.isEmpty() ? List.of() : bidding.send(bidding.sealer().seal(drafts, random));
    }

    private static String name(int account) {
        return "trader-" + account;
    }
}
