package gavel.rehearsal.traders;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.protocol.Cluster;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.cluster.ScratchFolder;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.load.Traders;
import gavel.rehearsal.record.AwardRow;
import gavel.rehearsal.record.Effort;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.TraderKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A slice's real traders. Each instruction is given at its time, whatever has become of earlier ones. */
public final class RealAccounts implements AutoCloseable {
    /** Real programs start over a whole morning. More at once would only queue at the validators. */
    private static final int STARTING_AT_ONCE = 32;

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
    private static final Path IN_MEMORY = Path.of("/dev/shm");

    /** What the traders were told, in the order of their rows. */
    public record Played(List<HistoryRow> history, List<AwardRow> awards, Effort effort) {}

    private record Answered(Told told, long atUs) {}

    private final Slice slice;
    private final List<BidRow> bids;
    private final ScratchFolder folders;
    private final Floor floor;
    private final Map<Integer, Account> accounts = new TreeMap<>();
    private final long[] givenUs;
    private final AtomicReferenceArray<@Nullable Answered> answers;
    private final Queue<AwardRow> awards = new ConcurrentLinkedQueue<>();

    /** The instructions without an answer, and the accounts without their awards. */
    private final CountDownLatch left;

    /** Makes the accounts' folders. {@code bids} are the slice's rows that a trader would send. */
    public RealAccounts(Slice slice, List<BidRow> bids, Cluster cluster, Traders traders, String auction)
            throws IOException {
        this.slice = slice;
        this.bids = bids;
        folders = new ScratchFolder(Path.of(System.getProperty(
                "gavel.folders",
                Files.isDirectory(IN_MEMORY) ? IN_MEMORY.toString() : System.getProperty("java.io.tmpdir"))));
        floor = new Floor(cluster, auction);
        Optional<DeskPage> page = ifAny(
                TraderKind.DESK,
                () -> ServiceLoader.load(DeskPage.class).findFirst().orElseThrow());
        Optional<Launcher> launcher = ifAny(TraderKind.PROCESS, () -> new Launcher(folders.dir(), cluster, auction));
        slice.accounts().stream()
                .filter(index -> kind(index) != TraderKind.NONE)
                .forEach(index -> {
                    TraderKind kind = kind(index);
                    AccountFolder folder = AccountFolder.create(
                            folders.dir().resolve(Integer.toString(index)),
                            traders.name(index),
                            traders.bidder(index).key());
                    accounts.put(
                            index,
                            kind.isCold()
                                    ? new Commands(floor, folder, launcher.filter(_ -> kind == TraderKind.PROCESS))
                                    : new Program(floor, folder, page.filter(_ -> kind == TraderKind.DESK)));
                });
        givenUs = bids.stream().mapToLong(BidRow::atUs).toArray();
        answers = new AtomicReferenceArray<>(bids.size());
        left = new CountDownLatch(bids.size() + accounts.size());
    }

    /** Plays the listed day. It returns once every instruction has its answer and every account its awards, or when the day ends. */
    public Played play(DayClock clock, Consumer<String> progress) throws Exception {
        Day day = slice.workload().day();
        Meter meter = new Meter(floor);
        var metered = floor.threads.submit(() -> {
            meter.follow(clock, day.opensMs());
            return true;
        });
        Semaphore starting = new Semaphore(STARTING_AT_ONCE);
        CountDownLatch unready = new CountDownLatch(accounts.size());
        accounts.forEach((index, account) -> watch(CompletableFuture.runAsync(
                () -> {
                    starting.acquireUninterruptibly();
                    try {
                        var _ = insist(() -> {
                            account.getReady();
                            return true;
                        });
                        starting.release();
                        unready.countDown();
                        clock.sleepUntilMs(0);
                        List<Award> won = insist(account::awards);
                        awards.add(row(index, clock.nowUs(), won));
                    } catch (InterruptedException _) {
                        // The day has ended.
                    }
                },
                floor.threads)));
        progress.accept(
                unready.await(day.opensMs() - clock.nowMs(), TimeUnit.MILLISECONDS)
                        ? "The traders were ready with %d s to spare.".formatted((day.opensMs() - clock.nowMs()) / 1000)
                        : "%,d traders were not ready when bidding opened.".formatted(unready.getCount()));
        Map<String, Executor> shared = floor.sharedThreads();
        Thread stalls = Thread.ofPlatform().name("stalls").daemon().start(() -> Stalls.watch(shared, clock));
        for (int from = 0, to; from < bids.size() && bids.get(from).atMs() <= day.endsMs(); from = to) {
            to = endOfRun(from);
            clock.sleepUntilMs(bids.get(from).atMs());
            give(from, to, clock);
        }
        var _ = left.await(day.endsMs() - clock.nowMs(), TimeUnit.MILLISECONDS);
        stalls.interrupt();
        metered.get();
        return new Played(
                IntStream.range(0, bids.size()).mapToObj(i -> row(i, clock)).toList(),
                List.copyOf(awards),
                meter.finish(accounts.size(), slice.bids().size()));
    }

    /** Ends the traders' connections, which may hold every file that this process can open. */
    public void hangUp() {
        floor.close();
    }

    @Override
    public void close() {
        hangUp();
        folders.close();
    }

    private TraderKind kind(int account) {
        return slice.workload().accounts().get(account).trader();
    }

    private <T> Optional<T> ifAny(TraderKind kind, Supplier<T> make) {
        return slice.accounts().stream()
                .filter(index -> kind(index) == kind)
                .boxed()
                .findAny()
                .map(_ -> make.get());
    }

    /** What one account gives in one instant, it gives in one call, up to a second word on a line. */
    private int endOfRun(int from) {
        BidRow first = bids.get(from);
        Set<BidRow.LineId> lines = new HashSet<>();
        int to = from;
        while (to < bids.size()
                && bids.get(to).account() == first.account()
                && bids.get(to).atMs() == first.atMs()
                && lines.add(bids.get(to).lineId())) {
            to++;
        }
        return to;
    }

    private void give(int from, int to, DayClock clock) {
        List<Instruction> instructions = new ArrayList<>(to - from);
        for (int i = from; i < to; i++) {
            instructions.add(new Instruction(bids.get(i), slice.lot(bids.get(i)).name()));
        }
        Arrays.fill(givenUs, from, to, clock.nowUs());
        List<CompletableFuture<Told>> told =
                Objects.requireNonNull(accounts.get(bids.get(from).account())).give(instructions);
        for (int i = from; i < to; i++) {
            int position = i;
            watch(told.get(i - from).thenAccept(it -> answers.set(position, new Answered(it, clock.nowUs()))));
        }
    }

    /** Work that fails leaves a gap in the record, which the check then names. */
    private void watch(CompletableFuture<?> work) {
        var _ = work.whenComplete((_, failure) -> {
            if (failure != null && !floor.threads.isShutdown()) {
                LoggerFactory.getLogger(RealAccounts.class).error("a trader failed", Futures.cause(failure));
            }
            left.countDown();
        });
    }

    private static <T> T insist(Supplier<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.get();
            } catch (ClusterException _) {
                Thread.sleep(BETWEEN_TRIES);
            }
        }
    }

    private AwardRow row(int account, long seenUs, List<Award> won) {
        return new AwardRow(
                slice.workload().accounts().get(account).name(),
                seenUs,
                won.stream().mapToLong(award -> award.charge().cents()).sum(),
                won.stream()
                        .flatMap(award -> award.bids().stream())
                        .map(Award.Part::slot)
                        .toList());
    }

    private HistoryRow row(int position, DayClock clock) {
        Answered answered = Objects.requireNonNullElse(answers.get(position), new Answered(Told.NOTHING, 0));
        return answered.told().row(bids.get(position).row(), givenUs[position], answered.atUs(), clock);
    }
}
