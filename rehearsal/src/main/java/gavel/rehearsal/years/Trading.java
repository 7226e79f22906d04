package gavel.rehearsal.years;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Accounts that make the same bids every day. No two amounts are equal, so the order of arrival decides nothing. */
final class Trading {
    static final int ACCOUNTS = 200;
    static final int LOTS = 10;

    private static final Money FUNDS = new Money(1L << 50);
    private static final Money RESERVE = new Money(7);
    private static final Duration BIDDING = Duration.ofSeconds(3);

    private record Sent(int shard, Digest slot, Fate fate, boolean missed) {}

    private final SecureRandom random = new SecureRandom();
    private final SigningKey exchangeKey;
    private final int bids;
    private final Consumer<String> note;
    private final List<SigningKey> keys = IntStream.range(0, ACCOUNTS)
            .mapToObj(_ -> SigningKey.generate(random))
            .toList();

    Trading(SigningKey exchangeKey, int bids, Consumer<String> note) {
        this.exchangeKey = exchangeKey;
        this.bids = bids;
        this.note = note;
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

    /** Returns an auction in which every bid has a receipt, once it has settled. */
    Digest holdAuction(Client client, String name) {
        return BiddingWindow.widenUntilMet(
                name, BIDDING.plusMillis(bids / 2), note, window -> hold(client, name, window));
    }

    private Optional<Digest> hold(Client client, String name, BiddingWindow window) {
        Cluster cluster = client.cluster();
        Listing listing = new Listing(
                name,
                window.closeNs(),
                IntStream.range(0, LOTS)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        Digest auction = listing.id(cluster);
        accept(client.exchange(exchangeKey).list(listing, Collections.nCopies(LOTS, RESERVE)));
        List<Sent> sent = Futures.all(IntStream.range(0, cluster.shards())
                        .mapToObj(shard -> bid(client, auction, window, shard))
                        .flatMap(List::stream)
                        .toList())
                .join();
        for (Sent bid : sent) {
            if (bid.fate().rank().isEmpty() && !bid.missed()) {
                throw new IllegalStateException("a bid of %s has no receipt: %s".formatted(name, bid.fate()));
            }
        }
        client.reader().end(auction).join();
        if (sent.stream().noneMatch(Sent::missed)) {
            return Optional.of(auction);
        }
        requireKeptWord(client, auction, sent);
        return Optional.empty();
    }

    /** Though bids missed the close, each that has a receipt counts, and none that was refused. */
    private static void requireKeptWord(Client client, Digest auction, List<Sent> sent) {
        Summary summary = client.reader().result(auction).join().result().summary();
        for (Sent bid : sent) {
            if (!(bid.fate() instanceof Fate.Unknown)) {
                Fate last = client.reader()
                        .fates(summary, bid.shard(), List.of(bid.slot()))
                        .join()
                        .getFirst();
                Years.requireSame(bid.fate().rank().isPresent(), last.rank().isPresent(), "a row for " + bid.slot());
            }
        }
    }

    static void accept(CompletableFuture<Outcome> order) {
        if (order.join() instanceof Outcome.Refused refused) {
            throw new IllegalStateException("an order was refused: " + refused.explanation());
        }
    }

    private List<CompletableFuture<Sent>> bid(Client client, Digest auction, BiddingWindow window, int shard) {
        Bidding bidding = client.bidding(auction, window.closeNs(), shard);
        List<Sealer.Draft> drafts = IntStream.range(0, bids)
                .filter(bid -> client.cluster().shardOf(name(bid % ACCOUNTS)) == shard)
                .mapToObj(bid -> new Sealer.Draft(
                        new Sealer.Bidder(keys.get(bid % ACCOUNTS), shard),
                        bid % LOTS,
                        new Money(bid + 1),
                        // The last few exceed it, so that rows differ in status.
                        new Money(bids * 99L / 100),
                        Optional.empty()))
                .toList();
        if (drafts.isEmpty()) {
            return List.of();
        }
        Entries entries = bidding.sealer().bids(drafts, random);
        List<CompletableFuture<Fate>> fates = bidding.send(entries);
        return IntStream.range(0, fates.size())
                .mapToObj(i -> fates.get(i)
                        .thenApply(
                                fate -> new Sent(shard, entries.slot(auction, shard, i), fate, window.missedBy(fate))))
                .toList();
    }

    private static String name(int account) {
        return "trader-" + account;
    }
}
