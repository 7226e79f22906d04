package gavel.rehearsal.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.crypto.group.Group;
import gavel.crypto.sign.SigningKey;
import gavel.node.host.Niceness;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.bid.Sealer;
import gavel.protocol.tally.CertifiedResult;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.check.Timeline;
import gavel.rehearsal.record.BalanceRow;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.ResultRow;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.traders.Doubts;
import gavel.rehearsal.traders.RealAccounts;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.TraderKind;
import gavel.rehearsal.workload.Workload;
import gavel.wire.Digest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The bidders of one slice of a day's accounts, and the reader that finds out how their day ended. */
public final class LoadHost implements AutoCloseable {
    /** Handshakes at a time. More would only queue at the validators and time out. */
    private static final int HANDSHAKES = 128;

    /** A second's worth, which keeps an event loop a third busy. Idler loops cost more, as they wake for each bid. */
    private static final int REQUESTS_PER_LOOP = 3_000;

    private static final long HEADROOM_BYTES = 3L << 30;
    private static final long COLLECT_BEFORE_OPENING_MS = 1_500;

    /** The headroom then lasts through the peak, in which a collection slows all of this machine's traders at once. */
    private static final long COLLECT_BEFORE_CLOSE_MS = 18_000;

    /** Reading the revealed set is heavy, so it waits until other load hosts have had time to see the results. */
    private static final long COURTESY_MS = 3_000;

    private static final int COMPILER_NICENESS = 12;

    private record Standing(Client client, int shard) {}

    private final Network network;
    private final Traders traders;
    private final Slicer.Share share;
    private final Optional<GreedyAccounts> greedy;
    private final Optional<RealAccounts> real;

    /** The rows that are sealed beforehand, which on a bare day are all. */
    private final List<BidRow> raw;

    private final int index;
    private final int count;
    private final boolean noLinks;
    private final Map<Integer, Client> clientOfAccount = new HashMap<>();
    private final Map<String, Long> earlierCharges = new HashMap<>();

    /** Takes slice {@code index} of {@code count}, counted from 0. */
    public LoadHost(
            Workload workload,
            Cluster cluster,
            Traders traders,
            String auction,
            int index,
            int count,
            boolean ownConnections,
            boolean noLinks)
            throws IOException {
        Group.warmUp();
        this.noLinks = noLinks;
        this.traders = traders;
        this.index = index;
        this.count = count;
        share = Slicer.share(workload, cluster, index, count);
        Function<BidRow, TraderKind> senders = slice().senders();
        Map<Boolean, List<BidRow>> byIsRaw = slice().bids().stream()
                .collect(Collectors.partitioningBy(bid -> senders.apply(bid) == TraderKind.NONE));
        raw = byIsRaw.getOrDefault(true, List.of());
        real = workload.isReal()
                ? Optional.of(
                        new RealAccounts(slice(), byIsRaw.getOrDefault(false, List.of()), cluster, traders, auction))
                : Optional.empty();
        int cores = Runtime.getRuntime().availableProcessors();
        // A real day's accounts have connections already, and a second set would be a load that no trader makes.
        boolean clientEach = ownConnections && real.isEmpty();
        int threads = clientEach
                ? Math.clamp(Math.ceilDiv(busiestSecond(share.slice()), REQUESTS_PER_LOOP), 1, cores)
                : Math.clamp(raw.size() / 100_000, 1, Math.max(1, cores / 4));
        network = new Network(cluster, threads);
        List<Client> shared = IntStream.range(0, clientEach ? 0 : threads)
                .mapToObj(_ -> network.client(cluster.size()))
                .toList();
        greedy = slice().greedy().findAny().isEmpty()
                ? Optional.empty()
                : Optional.of(new GreedyAccounts(slice(), traders, new Network(cluster, Math.ceilDiv(cores, 4))));
        share.slice().accounts().stream()
                .filter(account -> !workload.accounts().get(account).isGreedy())
                .forEach(account ->
                        clientOfAccount.put(account, clientEach ? network.client() : shared.get(account % threads)));
    }

    public int index() {
        return index;
    }

    public Slice slice() {
        return share.slice();
    }

    /** Those of its accounts, in order. */
    public List<Integer> shards() {
        return slice().accounts().stream()
                .map(account -> traders.bidder(account).shard())
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    /** A balance shows all that its account has ever been charged, and the record is of one day. */
    public void noteEarlierCharges(Observer observer, SigningKey exchange) {
        for (int shard : shards()) {
            Futures.await(observer.client().reader().balances(exchange, Optional.empty(), shard))
                    .forEach(balance -> earlierCharges.put(
                            balance.account(), balance.charged().cents()));
        }
    }

    /** Absent if this slice has none. */
    public Optional<GreedyAccounts> greedy() {
        return greedy;
    }

    /** Opens the bidders' connections, as they would be open long before the close. */
    public void connect() throws InterruptedException {
        Set<Standing> wanted = new LinkedHashSet<>();
        clientOfAccount.forEach((account, client) ->
                wanted.add(new Standing(client, traders.bidder(account).shard())));
        Semaphore handshakes = new Semaphore(HANDSHAKES);
        for (Standing standing : wanted) {
            handshakes.acquire();
            var _ = standing.client().connect(standing.shard()).whenComplete((_, _) -> handshakes.release());
        }
        handshakes.acquire(HANDSHAKES);
    }

    /**
     * Replays the slice, and records how the day ended.
     *
     * @param timeline waits until the day's last fault is done
     */
    public DayRecord run(
            Observer observer,
            SigningKey exchange,
            Listing listing,
            DayClock clock,
            Consumer<String> progress,
            Callable<Timeline> timeline)
            throws Exception {
        Day day = slice().workload().day();
        Cluster cluster = network.cluster();
        Digest auction = listing.id(cluster);
        identify();
        // From here on the clients open their spare connections.
        IntFunction<Bidding> biddings = biddings(auction, listing.closeNs());
        SealedRows sealed = new SealedRows(
                new Sealer(cluster, auction), listing.closeNs(), traders, raw, share.sources(), !noLinks);
        if (count > 1) {
            var _ = sealed.done()
                    .thenRun(() -> progress.accept(
                            "Sealed with %d s to spare.".formatted((day.opensMs() - clock.nowMs()) / 1000)));
        }
        Replay replay = new Replay(raw, sealed, biddings, cluster.size(), clock);
        try (ResultWatch watch = new ResultWatch(observer.client(), listing, clock)) {
            IntStream.rangeClosed(1, cluster.size()).filter(this::watches).forEach(watch::watch);
            // Or the first collections of the day would copy every sealed bid, and hold up receipts meanwhile.
            collectAt(clock, day.opensMs() - COLLECT_BEFORE_OPENING_MS);
            if (count > 1 && collectsWithoutPausing()) {
                collectAt(clock, -COLLECT_BEFORE_CLOSE_MS);
            }
            // On one core the compiler would otherwise take half of it from a burst.
            var _ = sealed.done().thenRun(() -> Niceness.setFor("C2 Compiler", COMPILER_NICENESS));
            greedy.ifPresent(accounts -> accounts.start(listing, clock));
            Optional<FutureTask<RealAccounts.Played>> playing =
                    real.map(accounts -> new FutureTask<>(() -> accounts.play(clock, progress)));
            playing.ifPresent(Thread.ofPlatform().name("traders").daemon()::start);
            replay.run(day.endsMs());
            if (index >= cluster.size()) {
                // It needs the whole result only for its checks, which must not hold up the hosts that time it.
                watch.awaitOneLot(day.endsMs());
                Thread.sleep(COURTESY_MS);
                watch.watch(index % cluster.size() + 1);
            }
            List<ResultRow> results = watch.await(timeline.call().runningAtEnd(), day.endsMs());
            Optional<CertifiedResult> result = watch.result();
            long resultUs = clock.nowUs();
            Optional<RealAccounts.Played> played =
                    playing.isPresent() ? Optional.of(playing.get().get()) : Optional.empty();
            List<HistoryRow> history = replay.history();
            Aftermath after = new Aftermath(observer.client(), exchange, slice(), traders, clock);
            List<HistoryRow> answers = result.map(known -> after.finalAnswers(raw, history, sealed, known))
                    .orElse(history);
            Thread.sleep(count > 1 && index < cluster.size() ? COURTESY_MS : 0);
            if (listing.isConfidential() && result.isPresent()) {
                after.requireConfidential(
                        result.get().auction(), index % listing.lots().size());
            }
            // Bidders that dialled round the day's faults may hold every file that this process can open.
            clientOfAccount.values().stream().distinct().forEach(Client::close);
            real.ifPresent(RealAccounts::hangUp);
            // Balances come a page to a round trip, which leaves the processor to the revealed set.
            FutureTask<List<BalanceRow>> balances = new FutureTask<>(() -> after.balances(result, earlierCharges));
            Thread.startVirtualThread(balances);
            List<RevealedRow> revealed = result.map(after::revealed).orElse(List.of());
            if (played.isEmpty()) {
                return new DayRecord(answers, revealed, results, balances.get(), List.of(), null);
            }
            List<HistoryRow> all = Stream.concat(answers.stream(), played.get().history().stream())
                    .sorted(Comparator.comparingInt(HistoryRow::row))
                    .toList();
            return new DayRecord(
                    result.isPresent() ? Doubts.settled(slice(), all, revealed, resultUs) : all,
                    revealed,
                    results,
                    balances.get(),
                    played.get().awards(),
                    played.get().effort());
        }
    }

    @Override
    public void close() {
        greedy.ifPresent(GreedyAccounts::close);
        real.ifPresent(RealAccounts::close);
        network.close();
    }

    /** Any other collector would stop every trader for a third of a second, in the middle of the rush. */
    private static boolean collectsWithoutPausing() {
        return Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseZGC")
                .getValue());
    }

    /** No bid waits for it. */
    private static void collectAt(DayClock clock, long atMs) {
        if (clock.nowMs() < atMs) {
            CompletableFuture.delayedExecutor(atMs - clock.nowMs(), TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        System.gc();
                        stopHeapGrowth();
                    });
        }
    }

    /**
     * With room to spare, ZGC gives every new object a page that the process has never touched, and the event loops pay
     * the kernel for it. This is a soft limit: a day that needs more gets it.
     */
    private static void stopHeapGrowth() {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        long limitBytes = Math.clamp(3 * heap.getUsed() / 2 + HEADROOM_BYTES, heap.getInit(), heap.getMax());
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    }

    /** Has each client prove one of its accounts in each shard. On separate machines none is enrolled until the listing is near. */
    private void identify() {
        Set<Standing> identified = new HashSet<>();
        clientOfAccount.forEach((account, client) -> {
            if (identified.add(new Standing(client, traders.bidder(account).shard()))) {
                client.identify(traders.name(account), traders.bidder(account).key());
            }
        });
    }

    /** How many bids fall due in it. */
    private static long busiestSecond(Slice slice) {
        return slice.bids().stream()
                .collect(Collectors.groupingBy(bid -> Math.floorDiv(bid.atMs(), 1000), Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(0L);
    }

    /** One load host times the result at each validator. */
    private boolean watches(int validator) {
        return (validator - 1) % count == index;
    }

    private IntFunction<Bidding> biddings(Digest auction, long closeNs) {
        Map<Client, Map<Integer, Bidding>> made = new HashMap<>();
        Bidding[] ofAccount = new Bidding[slice().workload().accounts().size()];
        clientOfAccount.forEach((account, client) -> ofAccount[account] = made.computeIfAbsent(
                        client, _ -> new HashMap<>())
                .computeIfAbsent(traders.bidder(account).shard(), shard -> client.bidding(auction, closeNs, shard)));
        return account -> ofAccount[account];
    }
}
