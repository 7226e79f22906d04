package gavel.node.warm;

import static gavel.node.warm.PracticeEntries.DEPOSIT_CENTS;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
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
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Receipt;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.tally.Result;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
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
 * the first time, so they do a little of all that a real day has: bursts, books, megawatts, credit
 * limits, reads, resends, late bids and a validator that has gone.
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
    private static final Duration LONGEST_BIDDING = SHORT.multipliedBy(8);
    /** Outlasts the practice, and is near enough that the validators do not rest. */
    private static final Duration LONG = Duration.ofMinutes(9);

    /** In this last part of a full auction every request is a burst, so that batches and jobs fill as at a real peak. */
    private static final Duration PEAK = Duration.ofMillis(700);

    /** Long enough for late bids to come both before the cut and after it. */
    private static final Duration LATE = Duration.ofMillis(600);

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int POLL_MS = 100;

    private static final int NEWCOMERS = 20;
    private static final int REQUESTS_PER_NEWCOMER = 20;
    private static final int REQUESTS_PER_READ = 10;
    private static final int REQUESTS_PER_MS = 2;
    private static final int REQUESTS_PER_BOOK = 40;
    /** A request goes only when another is answered, so the machine sets the pace. */
    private static final int MOST_UNANSWERED = 256;

    private static final int FULL_PAUSE_MS = 5;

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

    /** Those that still run are the first so many. */
    private int validators;

    /** From a listing to its close. */
    private Duration openFor = SHORT;

    /** {@code giveWay} runs often, and throws if the practice must stop. */
    PracticeMarket(Cluster cluster, SigningKey exchangeKey, Runnable giveWay) {
        this.cluster = cluster;
        this.validators = cluster.size();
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
    Result holdSmall(String name, MarketRules rules) throws InterruptedException, ExecutionException, TimeoutException {
        return hold(name, rules, FEW_LOTS, Duration.ZERO, CLIENTS);
    }

    /** The same with as many lots as a real day, a peak before the close, and a crowd of readers. */
    Result holdFull(String name, MarketRules rules) throws InterruptedException, ExecutionException, TimeoutException {
        return hold(name, rules, MANY_LOTS, PEAK, READINGS);
    }

    /** Sends nothing more to the last validator. */
    void doWithoutTheLast() {
        validators = cluster.size() - 1;
    }

    /** Bids for as long as {@code more} holds, in an auction that never gets to its close. */
    void tradeWhile(BooleanSupplier more) throws InterruptedException, ExecutionException, TimeoutException {
        List<Client> traders = connect();
        Listing listing = list("unfinished", MarketRules.DEFAULT, FEW_LOTS, LONG);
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

    /** On a slow machine an auction can close before its bids are in. That is no practice, so a longer one follows. */
    private Result hold(String name, MarketRules rules, int lots, Duration peak, int readings)
            throws InterruptedException, ExecutionException, TimeoutException {
        while (true) {
            Result result = holdOnce(name + "-" + openFor.toSeconds(), rules, lots, peak, readings);
            boolean hasSold = result.lots().stream()
                    .anyMatch(lot -> rules.equals(MarketRules.DEFAULT)
                            ? lot.winner().isPresent()
                            : lot.cleared().filter(it -> it.soldMw() > 0).isPresent());
            if (hasSold || openFor.equals(LONGEST_BIDDING)) {
                return result;
            }
            openFor = openFor.multipliedBy(2);
        }
    }

    private Result holdOnce(String name, MarketRules rules, int lots, Duration peak, int readings)
            throws InterruptedException, ExecutionException, TimeoutException {
        // As monitoring does, over HTTP/1.1.
        Probe.ask(cluster, 1, 0);
        List<Client> traders = connect();
        Listing listing = list(name, rules, lots, openFor);
        Digest auction = listing.id(cluster);
        CompletableFuture<AuctionInfo> listed = client.reader().auction(auction.toString());
        await(listed);
        bid(listing, traders, () -> Times.nowNs() < listing.closeNs(), peak);
        CompletableFuture<?> read = Futures.all(Stream.generate(() -> readResult(anyOf(traders), listed.join(), lots))
                .limit(readings)
                .toList());
        bid(listing, traders, () -> Times.nowNs() < listing.closeNs() + LATE.toNanos(), Duration.ZERO);
        await(read);
        var result = client.reader().result(auction);
        await(result);
        traders.forEach(Client::close);
        return result.join().result();
    }

    private CompletableFuture<Object> readResult(Client trader, AuctionInfo auction, int lots) {
        int account = dice.nextInt(ACCOUNTS);
        CompletableFuture<?> answer = oneIn(4)
                ? trader.reader()
                        .lots(
                                auction.id(),
                                dice.ints(LOTS_READ, 0, lots).boxed().toList())
                : trader.reader().as(bidders.get(account).key()).wins(auction, "trader-" + account);
        return answer.thenApply(Object.class::cast);
    }

    private List<Client> connect() throws InterruptedException, ExecutionException, TimeoutException {
        List<Client> traders =
                Stream.generate(() -> network.client(validators)).limit(CLIENTS).toList();
        for (Client trader : traders) {
            await(trader.connect(0));
        }
        return traders;
    }

    /** Under any but the default rules, most lots are divisible. */
    private Listing list(String name, MarketRules rules, int lots, Duration open)
            throws InterruptedException, ExecutionException, TimeoutException {
        Listing listing = new Listing(
                name,
                Times.nowNs() + open.toNanos(),
                rules,
                IntStream.range(0, lots)
                        .mapToObj(lot -> rules.equals(MarketRules.DEFAULT) || oneIn(8)
                                ? Listing.Lot.named("lot-" + lot)
                                : Listing.Lot.named("lot-" + lot)
                                        .with(Product.megawatts(1 + dice.nextInt(4 * PracticeEntries.MOST_MW), 15)))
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
        PracticeEntries entries = new PracticeEntries(cluster, listing);
        List<Prepared> prepared = List.of();
        Entries sealed = Entries.NONE;
        int next = 0;
        while (more.getAsBoolean()) {
            giveWay.run();
            for (int i = 0; i < REQUESTS_PER_MS && hasRoom(); i++) {
                boolean atPeak = listing.closeNs() - Times.nowNs() < peak.toNanos() && peak.isPositive();
                boolean burst = atPeak || (next == sealed.count() && oneIn(8));
                if (next == sealed.count()) {
                    List<Sealer.Bidder> from = burst && oneIn(atPeak ? 8 : 2) ? List.of(bidders.getLast()) : bidders;
                    prepared = entries.prepare(from);
                    if (!oneIn(3)) {
                        prepared.forEach(linker::link);
                    }
                    sealed = entries.spoil(prepared, from);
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
                if (listing.hasDivisibleLots() && oneIn(atPeak ? 2 : REQUESTS_PER_BOOK)) {
                    sendBook(auction, anyOf(biddings), entries.book(anyOf(bidders)));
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

    private void sendBook(Digest auction, Bidding bidding, Sealer.SealedSet book) {
        send(auction, bidding, book.members(), (_, at) -> {
            if (at == book.members().count() - 1) {
                var _ = bidding.post(1, book.commit());
            }
        });
    }

    private void send(Digest auction, Bidding bidding, Entries entries, ObjIntConsumer<Receipt> onReceipt) {
        unanswered.incrementAndGet();
        var _ = (entries.count() == 1 && oneIn(2) ? deliver(bidding, entries) : post(auction, bidding, entries))
                .thenAccept(receipts -> {
                    acknowledged.addAndGet(receipts.getFirst().isPresent() ? 1 : 0);
                    for (int i = 0; i < entries.count(); i++) {
                        int at = i;
                        receipts.get(at).ifPresent(receipt -> onReceipt.accept(receipt, at));
                    }
                })
                .whenComplete((_, _) -> unanswered.decrementAndGet());
    }

    /** As a real client does, with whatever else that sends. */
    private static CompletableFuture<List<Optional<Receipt>>> deliver(Bidding bidding, Entries entry) {
        return bidding.send(entry)
                .getFirst()
                .thenApply(fate -> List.of(
                        fate instanceof Fate.Acknowledged(Receipt receipt) ? Optional.of(receipt) : Optional.empty()));
    }

    private CompletableFuture<List<Optional<Receipt>>> post(Digest auction, Bidding bidding, Entries entries) {
        // Most bursts go to one lane, which so fills a chunk early.
        int validator = entries.count() > 1 && !oneIn(3) ? 1 : 1 + dice.nextInt(validators);
        return (oneIn(3) ? overHttp.post(validator, auction, entries) : bidding.post(validator, entries))
                .thenApply(reply -> reply.answers().stream()
                        .map(answer -> answer instanceof Answers.Acknowledged it
                                ? Optional.of(reply.receipt(it))
                                : Optional.<Receipt>empty())
                        .toList());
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
