package gavel.client;

import gavel.client.policy.Delivery;
import gavel.client.policy.Errands;
import gavel.client.policy.Parcel;
import gavel.client.policy.Routes;
import gavel.client.policy.Timer;
import gavel.client.policy.Transport;
import gavel.client.policy.Upkeep;
import gavel.protocol.Cluster;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CertifiedHeader;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The sending policy of one client in simulated time, 10 ms from validators that answer as the test says. */
final class ManualTransport implements Transport, Errands {
    static final long CLOSE_MS = 60_000;
    private static final long ONE_WAY_NS = ns(10);

    /** A request as it reached a validator. */
    record Request(long atMs, int validator, Entries entries, long withinNs, int keep) {}

    record Standby(int validator, int owner, Listener listener) {}

    private record Event(long atNs, long number, Runnable action) {}

    final List<Request> requests = new ArrayList<>();
    Function<Request, Answers> script = _ -> Answers.all(0, new Answers.Pending());

    /** The requests that the script does not get. The test answers them through {@link #kept}, or never does. */
    Predicate<Request> keeps = _ -> false;

    final List<Listener> kept = new ArrayList<>();

    final List<Standby> standbys = new ArrayList<>();
    boolean declinesStandbys = true;

    IntPredicate isGone = _ -> false;

    boolean dialsTimeOut;

    int pings;
    int dials;
    int hangUps;

    /** Whether validators are too busy for handshakes and pings. */
    boolean swamped;

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::number));
    private final Random random;
    final Routes routes;
    private long nowNs = ns(20_000);
    private long scheduled;

    /** It has connections to the first so many validators. */
    ManualTransport(Cluster cluster, int connections, long seed) {
        random = new Random(seed);
        routes = new Routes(cluster, this);
        for (int validator = 1; validator <= connections; validator++) {
            routes.use(validator);
        }
        runMs(1_000);
    }

    void expectTheClose() {
        new Upkeep(routes, 0).expect(closeNs());
    }

    void connect(int validator) {
        routes.use(validator);
    }

    CompletableFuture<Fate> send(Entries entry) {
        return sendTogether(entry).getFirst();
    }

    List<CompletableFuture<Fate>> sendTogether(Entries entries) {
        List<Parcel> parcels = IntStream.range(0, entries.count())
                .mapToObj(i -> new Parcel(entries, i))
                .toList();
        Delivery.start(routes, this, parcels);
        return parcels.stream().map(Parcel::fate).toList();
    }

    long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    void runMs(long ms) {
        long untilNs = nowNs + ns(ms);
        while (!events.isEmpty() && events.element().atNs() <= untilNs) {
            Event event = events.remove();
            nowNs = event.atNs();
            event.action().run();
        }
        nowNs = untilNs;
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public long wallNs() {
        return nowNs;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Timer after(long delayNs, Runnable action) {
        Event event = new Event(nowNs + delayNs, scheduled++, action);
        events.add(event);
        return () -> events.remove(event);
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    @Override
    public void dial(int validator) {
        routes.dials()
                .request(
                        validator,
                        dial -> {
                            dials++;
                            if (!swamped && !isGone.test(validator)) {
                                var _ = after(4 * ONE_WAY_NS, () -> {
                                    dial.ended(true);
                                    routes.onOpened(validator);
                                });
                            } else if (dialsTimeOut) {
                                var _ = after(ns(5_000), () -> {
                                    dial.ended(false);
                                    routes.onEnded(validator);
                                });
                            }
                        },
                        () -> routes.onEnded(validator));
    }

    @Override
    public void ping(int validator) {
        pings++;
        if (!swamped) {
            var _ = after(2 * ONE_WAY_NS, () -> routes.onPong(validator));
        }
    }

    @Override
    public void hangUp(int validator) {
        hangUps++;
    }

    @Override
    public Digest auction() {
        return Digest.ZERO;
    }

    @Override
    public int shard() {
        return 0;
    }

    @Override
    public long closeNs() {
        return ns(CLOSE_MS);
    }

    @Override
    public void submit(int validator, byte[] entries, long withinNs, int keep, Listener listener) {
        var _ = after(ONE_WAY_NS, () -> {
            requests.add(new Request(nowMs(), validator, new Entries(entries), withinNs, keep));
            if (keeps.test(requests.getLast())) {
                kept.add(listener);
                return;
            }
            Answers answers = script.apply(requests.getLast());
            var _ = after(ONE_WAY_NS, () -> listener.onAnswers(answers));
        });
    }

    @Override
    public void standBy(int validator, int owner, byte[] entries, Listener listener) {
        standbys.add(new Standby(validator, owner, listener));
        if (declinesStandbys) {
            var _ = after(2 * ONE_WAY_NS, () -> listener.onFailure(false));
        }
    }

    @Override
    public void verify(List<CertifiedHeader> certificates, Consumer<Boolean> then) {
        then.accept(true);
    }

    @Override
    public void examine(Entries entries, Consumer<List<Optional<Reason>>> then) {
        var _ = after(0, () -> then.accept(Collections.nCopies(entries.count(), Optional.empty())));
    }

    private static long ns(long ms) {
        return TimeUnit.MILLISECONDS.toNanos(ms);
    }
}
