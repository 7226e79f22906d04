package gavel.node.warm;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The exchange and the traders of the practice auctions. The JVM throws compiled code away when it takes a branch for
 * the first time, so they do a little of all that a real day has: bursts, ties, resends, forgeries and late bids.
 */
final class PracticeMarket implements AutoCloseable {
    private static final int ACCOUNTS = 400;
    private static final int LOTS = 400;
    private static final int LOTS_READ = 40;
    private static final int CLIENTS = 100;
    private static final Duration BIDDING = Duration.ofSeconds(4);
    private static final Duration LATE = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int POLL_MS = 100;

    private static final int BIDS_PER_MS = 3;
    private static final int SEALED_TOGETHER = 256;
    /** Keeps a slow machine from being overrun. */
    private static final int MOST_UNANSWERED = 512;

    private static final int DEPOSIT_CENTS = 1_000;

    private final Cluster cluster;
    private final Network network;
    private final Client client;
    private final Exchange exchange;
    private final Runnable giveWay;
    private final SecureRandom secure = new SecureRandom();
    private final Random dice = new Random();
    private final List<Sealer.Bidder> bidders = Stream.generate(() -> new Sealer.Bidder(SigningKey.generate(secure), 0))
            .limit(ACCOUNTS)
            .toList();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final AtomicInteger acknowledged = new AtomicInteger();

    /** {@code giveWay} runs often, and throws if the practice must stop. */
    PracticeMarket(Cluster cluster, SigningKey exchangeKey, Runnable giveWay) {
        this.cluster = cluster;
        this.network = new Network(cluster);
        this.client = network.client();
        this.exchange = client.exchange(exchangeKey);
        this.giveWay = giveWay;
    }

    /** The first few accounts have funds for only a bid or two. A reader starts waiting for a result that never comes. */
    void enrol() throws InterruptedException, ExecutionException, TimeoutException {
        await(exchange.order(new Instruction.Enrol(IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> new Instruction.Enrolment(
                        "trader-" + i, bidders.get(i).key().verifyingKey(), Optional.empty()))
                .toList())));
        await(exchange.order(new Instruction.Credit(
                "practice",
                IntStream.range(0, ACCOUNTS)
                        .mapToObj(i ->
                                new Instruction.Transfer("trader-" + i, new Money((i + 1L) * i * DEPOSIT_CENTS + 1)))
                        .toList())));
        Digest tomorrow = list("tomorrow", Duration.ofDays(1)).id(cluster);
        for (int validator = 1; validator <= cluster.size(); validator++) {
            var _ = client.reader().resultFrom(validator, tomorrow);
        }
    }

    /** Holds one auction, from its listing to the reading of its result. Returns how many bids got a receipt. */
    int hold(String name) throws InterruptedException, ExecutionException, TimeoutException {
        // As monitoring does, over HTTP/1.1.
        Probe.ask(cluster, 1, 0);
        Listing listing = list(name, BIDDING);
        Digest auction = listing.id(cluster);
        List<Client> traders = Stream.generate(network::client).limit(CLIENTS).toList();
        traders.forEach(trader -> {
            var _ = trader.connect(0);
        });
        bid(auction, listing.closeNs(), traders);
        List<Integer> lots = dice.ints(LOTS_READ, 0, LOTS).boxed().toList();
        await(Futures.all(traders.stream()
                .map(trader -> trader.reader().lots(auction, lots))
                .toList()));
        await(client.reader().result(auction));
        traders.forEach(Client::close);
        return acknowledged.getAndSet(0);
    }

    @Override
    public void close() {
        network.close();
    }

    private Listing list(String name, Duration bidding)
            throws InterruptedException, ExecutionException, TimeoutException {
        Listing listing = new Listing(
                name,
                Times.nowNs() + bidding.toNanos(),
                IntStream.range(0, LOTS)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        await(exchange.list(listing, Collections.nCopies(LOTS, new Money(DEPOSIT_CENTS / 2))));
        return listing;
    }

    private void bid(Digest auction, long closeNs, List<Client> traders) throws InterruptedException {
        List<Bidding> biddings = traders.stream()
                .map(trader -> trader.bidding(auction, closeNs, 0))
                .toList();
        Entries sealed = Entries.NONE;
        int next = 0;
        while (Times.nowNs() < closeNs + LATE.toNanos()) {
            giveWay.run();
            for (int i = 0; i < BIDS_PER_MS && unanswered.get() < MOST_UNANSWERED; i++) {
                boolean burst = next == sealed.count() && oneIn(4);
                if (next == sealed.count()) {
                    sealed = seal(auction, burst && oneIn(2) ? List.of(bidders.getLast()) : bidders);
                    next = 0;
                }
                int end = burst ? sealed.count() : next + 1;
                send(anyOf(biddings), sealed.slice(next, end));
                if (oneIn(50)) {
                    send(anyOf(biddings), sealed.only(dice.nextInt(end)));
                }
                next = end;
            }
            Thread.sleep(1);
        }
    }

    private Entries seal(Digest auction, List<Sealer.Bidder> from) {
        List<Sealer.Draft> drafts = Stream.generate(() -> new Sealer.Draft(
                        anyOf(from),
                        dice.nextInt(LOTS),
                        new Money(10L * dice.nextInt(DEPOSIT_CENTS / 10 + 3)),
                        new Money(DEPOSIT_CENTS),
                        Optional.empty()))
                .limit(SEALED_TOGETHER)
                .toList();
        byte[] bytes = new Sealer(cluster, auction).bids(drafts, secure).bytes().clone();
        bytes[dice.nextInt(SEALED_TOGETHER) * Entries.SIZE + (oneIn(2) ? Entries.SIGNATURE_AT : Entries.BODY_AT)] ^= 1;
        return new Entries(bytes);
    }

    private void send(Bidding bidding, Entries entries) {
        unanswered.addAndGet(entries.count());
        for (CompletableFuture<Fate> fate : bidding.send(entries)) {
            var _ = fate.thenAccept(known -> {
                unanswered.decrementAndGet();
                acknowledged.addAndGet(known instanceof Fate.Acknowledged ? 1 : 0);
            });
        }
    }

    private boolean oneIn(int odds) {
        return dice.nextInt(odds) == 0;
    }

    private <T> T anyOf(List<T> all) {
        return all.get(dice.nextInt(all.size()));
    }

    private void await(CompletableFuture<?> answer) throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            giveWay.run();
            try {
                answer.get(POLL_MS, TimeUnit.MILLISECONDS);
                return;
            } catch (TimeoutException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
            }
        }
    }
}
