package gavel.node.warm;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Receipt;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The exchange and the traders of the practice auctions. The JVM throws compiled code away when it takes a branch for
 * the first time, so they do a little of all that a real day has: bursts, ties, changes, withdrawals, reads,
 * resends, forgeries and late bids.
 */
final class PracticeMarket implements AutoCloseable {
    /** Code that runs once for each account or lot at a close is compiled only after some thousands of them. */
    private static final int ACCOUNTS = 2_000;

    private static final int MANY_LOTS = 2_000;
    private static final int FEW_LOTS = 100;
    private static final int LOTS_READ = 40;
    private static final int READINGS = 500;
    private static final int CLIENTS = 4;
    private static final Duration SHORT = Duration.ofSeconds(3);
    /** Outlasts the practice, and is near enough that the validators do not rest. */
    private static final Duration LONG = Duration.ofMinutes(9);

    /** In this last part of a full auction every request is a burst, so that batches and jobs fill as at a real peak. */
    private static final Duration PEAK = Duration.ofMillis(700);

    private static final Duration LATE = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int POLL_MS = 100;

    private static final int NEWCOMERS = 20;
    private static final int REQUESTS_PER_NEWCOMER = 20;
    private static final int REQUESTS_PER_READ = 10;
    private static final int REQUESTS_PER_MS = 2;
    private static final int SEALED_TOGETHER = 256;
    /** A request goes only when another is answered, and is never hedged or retried, so the machine sets the pace. */
    private static final int MOST_UNANSWERED = 256;

    private static final int FULL_PAUSE_MS = 5;

    private static final int DEPOSIT_CENTS = 1_000;

    private final Cluster cluster;
    private final Network network;
    private final HttpTraders overHttp;
    private final Client client;
    private final Exchange exchange;
    private final Runnable giveWay;
    private final SecureRandom secure = new SecureRandom();
    private final Random dice = new Random();
    private final List<Sealer.Bidder> bidders = Stream.generate(() -> new Sealer.Bidder(SigningKey.generate(secure), 0))
            .limit(ACCOUNTS)
            .toList();
    private final Queue<Client> newcomers = new ArrayDeque<>();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final AtomicInteger acknowledged = new AtomicInteger();
    private final AtomicInteger entriesRead = new AtomicInteger();
    private long lines;

    /** {@code giveWay} runs often, and throws if the practice must stop. */
    PracticeMarket(Cluster cluster, SigningKey exchangeKey, Runnable giveWay) {
        this.cluster = cluster;
        this.network = new Network(cluster);
        this.overHttp = new HttpTraders(cluster);
        this.client = network.client();
        this.exchange = client.exchange(exchangeKey);
        this.giveWay = giveWay;
    }

    /** One account in fifty has funds for only a bid or two. */
    void enrol() throws InterruptedException, ExecutionException, TimeoutException {
        await(exchange.order(new Instruction.Enrol(IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> new Instruction.Enrolment(
                        "trader-" + i, bidders.get(i).key().verifyingKey(), Optional.empty()))
                .toList())));
        await(exchange.order(new Instruction.Credit(
                "practice",
                IntStream.range(0, ACCOUNTS)
                        .mapToObj(i -> new Instruction.Transfer(
                                "trader-" + i, new Money((i % 50 == 0 ? 2L : 1_000_000L) * DEPOSIT_CENTS)))
                        .toList())));
    }

    /** Holds a small auction, from its listing to the reading of its result. */
    void holdSmall(String name) throws InterruptedException, ExecutionException, TimeoutException {
        hold(name, FEW_LOTS, Duration.ZERO, CLIENTS);
    }

    /** The same with as many lots as a real day, a peak before the close, and a crowd of readers. */
    void holdFull(String name) throws InterruptedException, ExecutionException, TimeoutException {
        hold(name, MANY_LOTS, PEAK, READINGS);
    }

    /** Bids for as long as {@code more} holds, in an auction that never gets to its close. */
    void tradeWhile(BooleanSupplier more) throws InterruptedException, ExecutionException, TimeoutException {
        List<Client> traders = connect();
        Listing listing = list("unfinished", FEW_LOTS, LONG);
        // A reader whose waits run out, as those of a real morning do.
        for (int validator = 1; validator <= cluster.size(); validator++) {
            var _ = client.reader().resultFrom(validator, listing.id(cluster));
        }
        bid(listing, traders, more, Duration.ZERO);
        traders.forEach(Client::close);
    }

    /** How many requests have got a receipt so far. */
    int acknowledged() {
        return acknowledged.get();
    }

    /** How many of their own entries the traders have been shown so far. */
    int entriesRead() {
        return entriesRead.get();
    }

    @Override
    public void close() {
        network.close();
        overHttp.close();
    }

    private void hold(String name, int lots, Duration peak, int readings)
            throws InterruptedException, ExecutionException, TimeoutException {
        // As monitoring does, over HTTP/1.1.
        Probe.ask(cluster, 1, 0);
        List<Client> traders = connect();
        Listing listing = list(name, lots, SHORT);
        bid(listing, traders, () -> Times.nowNs() < listing.closeNs() + LATE.toNanos(), peak);
        Digest auction = listing.id(cluster);
        await(Futures.all(Stream.generate(() -> anyOf(traders)
                        .reader()
                        .lots(auction, dice.ints(LOTS_READ, 0, lots).boxed().toList()))
                .limit(readings)
                .toList()));
        await(client.reader().result(auction));
        traders.forEach(Client::close);
    }

    private List<Client> connect() throws InterruptedException, ExecutionException, TimeoutException {
        List<Client> traders = Stream.generate(() -> network.client(cluster.size()))
                .limit(CLIENTS)
                .toList();
        for (Client trader : traders) {
            await(trader.connect(0));
        }
        return traders;
    }

    private Listing list(String name, int lots, Duration bidding)
            throws InterruptedException, ExecutionException, TimeoutException {
        Listing listing = new Listing(
                name,
                Times.nowNs() + bidding.toNanos(),
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
        await(exchange.list(listing, Collections.nCopies(lots, new Money(DEPOSIT_CENTS / 2))));
        return listing;
    }

    private void bid(Listing listing, List<Client> traders, BooleanSupplier more, Duration peak)
            throws InterruptedException, ExecutionException, TimeoutException {
        Digest auction = listing.id(cluster);
        CompletableFuture<AuctionInfo> listed = client.reader().auction(auction.toString());
        await(listed);
        List<Bidding> biddings = traders.stream()
                .map(trader -> trader.bidding(auction, listing.closeNs(), 0))
                .toList();
        Linker linker = new Linker(_ -> true);
        List<Prepared> prepared = List.of();
        Entries sealed = Entries.NONE;
        int next = 0;
        while (more.getAsBoolean()) {
            giveWay.run();
            for (int i = 0; i < REQUESTS_PER_MS && hasRoom(); i++) {
                boolean atPeak = listing.closeNs() - Times.nowNs() < peak.toNanos() && peak.isPositive();
                boolean burst = atPeak || (next == sealed.count() && oneIn(8));
                if (next == sealed.count()) {
                    prepared = seal(
                            auction,
                            listing.lots().size(),
                            burst && !atPeak && oneIn(2) ? List.of(bidders.getLast()) : bidders);
                    if (!oneIn(3)) {
                        prepared.forEach(linker::link);
                    }
                    sealed = withOneForged(Prepared.signed(prepared));
                    next = 0;
                }
                int end = burst ? sealed.count() : next + 1;
                List<Prepared> sent = prepared.subList(next, end);
                send(
                        auction,
                        anyOf(biddings),
                        sealed.slice(next, end),
                        (receipt, at) -> linker.acknowledged(sent.get(at), receipt));
                if (oneIn(50)) {
                    send(auction, anyOf(biddings), sealed.only(dice.nextInt(end)), (_, _) -> {});
                }
                if (oneIn(REQUESTS_PER_NEWCOMER)) {
                    replaceNewcomer();
                }
                if (oneIn(REQUESTS_PER_READ)) {
                    read(anyOf(traders), listed.join(), sealed.slot(auction, 0, next));
                }
                next = end;
            }
            Thread.sleep(hasRoom() ? 1 : FULL_PAUSE_MS);
        }
    }

    /** What a trader's command does before and after it bids. */
    private void read(Client trader, AuctionInfo auction, Digest known) {
        int account = dice.nextInt(ACCOUNTS);
        unanswered.incrementAndGet();
        var _ = trader.reader()
                .entries(auction, "trader-" + account, bidders.get(account).key(), List.of(known), SHORT)
                .thenAccept(found -> entriesRead.addAndGet(found.entries().count()))
                .whenComplete((_, _) -> unanswered.decrementAndGet());
    }

    /** A handshake and a proof, and later a hanging up. */
    private void replaceNewcomer() {
        Client newcomer = network.client(1);
        int account = dice.nextInt(ACCOUNTS);
        newcomer.identify("trader-" + account, bidders.get(account).key());
        var _ = newcomer.connect(0);
        newcomers.add(newcomer);
        if (newcomers.size() > NEWCOMERS) {
            newcomers.remove().close();
        }
    }

    private boolean hasRoom() {
        return unanswered.get() < MOST_UNANSWERED;
    }

    private List<Prepared> seal(Digest auction, int lots, List<Sealer.Bidder> from) {
        List<Sealer.Value> values = new ArrayList<>();
        while (values.size() < SEALED_TOGETHER) {
            values.add(values.isEmpty() || !oneIn(8) ? newBid(lots, anyOf(from)) : change(anyOf(values)));
        }
        return new Sealer(cluster, auction).prepare(values, false, secure);
    }

    private Entries withOneForged(Entries sound) {
        byte[] bytes = sound.bytes().clone();
        int forged = dice.nextInt(SEALED_TOGETHER);
        boolean inBody = sound.isSealed(forged) && oneIn(2);
        bytes[forged * Entries.SIZE + (inBody ? Entries.BODY_AT : Entries.SIGNATURE_AT)] ^= 1;
        return new Entries(bytes);
    }

    private Sealer.Value newBid(int lots, Sealer.Bidder bidder) {
        return Sealer.Value.bid(
                bidder,
                dice.nextInt(oneIn(4) ? FEW_LOTS / 10 : lots),
                Line.numbered(++lines),
                Revision.at(Times.nowNs()),
                Entries.NO_MARK,
                price(),
                new Money(DEPOSIT_CENTS));
    }

    /** A withdrawal, the same value again or a new price. Its revision may be below the old one's, or equal to it. */
    private Sealer.Value change(Sealer.Value old) {
        Revision revision = new Revision(old.revision().value() + dice.nextInt(-1, 4));
        Optional<Money> amount = oneIn(3) ? Optional.empty() : oneIn(2) ? old.amount() : Optional.of(price());
        Money deposit = new Money(amount.isPresent() ? DEPOSIT_CENTS : 0);
        return new Sealer.Value(old.bidder(), old.lot(), old.line(), revision, old.mark(), amount, deposit);
    }

    private Money price() {
        return new Money(10L * dice.nextInt(DEPOSIT_CENTS / 10 + 3));
    }

    private void send(Digest auction, Bidding bidding, Entries entries, ObjIntConsumer<Receipt> onReceipt) {
        unanswered.incrementAndGet();
        // Bursts all go to one lane, which so fills a chunk early.
        int validator = entries.count() > 1 ? 1 : 1 + dice.nextInt(cluster.size());
        var _ = (oneIn(4) ? overHttp.post(validator, auction, entries) : bidding.post(validator, entries))
                .thenAccept(reply -> {
                    if (reply.answers().getFirst() instanceof Answers.Acknowledged) {
                        acknowledged.incrementAndGet();
                    }
                    for (int i = 0; i < entries.count(); i++) {
                        if (reply.answers().get(i) instanceof Answers.Acknowledged answer) {
                            onReceipt.accept(reply.receipt(answer), i);
                        }
                    }
                })
                .whenComplete((_, _) -> unanswered.decrementAndGet());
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
