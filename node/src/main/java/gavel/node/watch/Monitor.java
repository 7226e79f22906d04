package gavel.node.watch;

import gavel.core.Validator;
import gavel.core.host.CloseTimes;
import gavel.core.host.Peer;
import gavel.core.host.Timer;
import gavel.node.host.CoreThread;
import gavel.node.host.CoresForReads;
import gavel.node.host.ProcessHost;
import gavel.node.peer.Network;
import gavel.node.port.Unread;
import gavel.node.store.DiskStore;
import gavel.protocol.file.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;

/** Looks at the core a few times a second, logs what changes, and serves the health endpoints from the last look. */
public final class Monitor implements Warming {
    /** From so long before a close, chores leave the machine to the auction. */
    public static final Duration NEAR_A_CLOSE = Duration.ofMinutes(5);

    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration STUCK = Duration.ofSeconds(10);
    /** A busy network delays heartbeats too, so skew must last this many looks before it is an alarm. */
    private static final int SKEWED_LOOKS = 20;

    private final Logger log;
    private final Validator validator;
    private final CoreThread core;
    private final Network<?> network;
    private final DiskStore store;
    private final Uplinks uplinks;
    private final LogCheck logCheck;
    private final CompletableFuture<Void> recovered = new CompletableFuture<>();
    private volatile Health health;
    private volatile long lookedNs = System.nanoTime();
    private volatile long lateNs;
    private volatile long takenBytes;
    private volatile long nextCloseNs = Long.MAX_VALUE;
    private volatile Warmth warmth = Warmth.SKIPPED;
    private Health logged;
    private int skewedLooks;
    private List<CloseTimes.Times> loggedTimes = List.of();

    /** Call it before the core thread starts. */
    public Monitor(Validator validator, CoreThread core, Network<?> network, DiskStore store, Logger log) {
        this.log = log;
        this.validator = validator;
        this.core = core;
        this.network = network;
        this.store = store;
        this.uplinks = new Uplinks(validator.self());
        this.logCheck = new LogCheck(validator);
        this.health = Health.of(validator, network, uplinks, logCheck, warmth);
        this.logged = health;
        core.after(PERIOD, this::look);
    }

    public Health health() {
        return health;
    }

    /** Completes on the core's thread. */
    public CompletionStage<Void> recovered() {
        return recovered;
    }

    @Override
    public boolean mayPractise() {
        return health.ready() || health.sealedEarly().isPresent();
    }

    @Override
    public boolean closesWithin(Duration soon) {
        return nextCloseNs < ProcessHost.systemWallNs() + soon.toNanos();
    }

    /** For any thread. */
    public CoresForReads.Work work() {
        boolean opens = closesWithin(Duration.ZERO)
                && validator.self().closeTimes().latest().stream()
                        .anyMatch(times -> !times.steps().containsKey(CloseTimes.Step.RESULT));
        // In an opening no ticks could show a lag any more.
        if (validator.self().strain().hasLaggedWithin((opens ? Timer.LAG_AT_A_CLOSE : Timer.RELIEF).duration())) {
            return CoresForReads.Work.LAGGING;
        } else if (opens && validator.receiptsTakeNs() == 0) {
            return CoresForReads.Work.OPENING;
        } else if (opens || validator.receiptsTakeNs() > Timer.STRAIN.ns()) {
            return CoresForReads.Work.PRESSING;
        }
        return validator.receiptsTakeNs() > 0 ? CoresForReads.Work.BIDDING : CoresForReads.Work.NONE;
    }

    /** What the auctions in memory take of the heap. */
    public long takenBytes() {
        return takenBytes;
    }

    Warmth warmth() {
        return warmth;
    }

    @Override
    public void warmth(Warmth reached) {
        warmth = reached;
        core.execute(() -> health = Health.of(validator, network, uplinks, logCheck, warmth));
    }

    /** How long the core thread's queue is, in time. */
    public long coreDelayNs() {
        return Math.max(lateNs, System.nanoTime() - lookedNs - PERIOD.toNanos());
    }

    public void mount(Router router) {
        mount(router, "/health", () -> true);
        mount(router, "/health/live", this::live);
        mount(router, "/health/ready", this::ready);
        mount(router, "/health/warm", () -> warmth == Warmth.WARM);
    }

    /** Many load balancers and monitors ask with HEAD. */
    private void mount(Router router, String path, BooleanSupplier isWell) {
        router.get(path).method(HttpMethod.HEAD).handler(request -> reply(request, isWell.getAsBoolean()));
    }

    /** On the core's thread. */
    public void onEcho(Peer from) {
        uplinks.onEcho(from);
    }

    boolean ready() {
        return live() && health.ready();
    }

    private boolean live() {
        return coreDelayNs() < STUCK.toNanos();
    }

    private void reply(RoutingContext request, boolean well) {
        request.response()
                .setStatusCode(well ? 200 : 503)
                .putHeader("content-type", "application/json")
                .putHeader("cache-control", "no-store");
        if (request.request().method().equals(HttpMethod.HEAD)) {
            Unread.end(request);
        } else {
            Unread.end(request, Buffer.buffer(Json.encode(health)));
        }
    }

    private void look() {
        long nowNs = System.nanoTime();
        lateNs = Math.max(0, nowNs - lookedNs - PERIOD.toNanos());
        lookedNs = nowNs;
        store.probe();
        uplinks.tick();
        logCheck.tick();
        Health before = logged;
        Health now = Health.of(validator, network, uplinks, logCheck, warmth);
        nextCloseNs = validator.log().ledger().unsettled().stream()
                .mapToLong(auction -> auction.listing().closeNs())
                .min()
                .orElse(Long.MAX_VALUE);
        takenBytes = validator.takenBytes();
        health = now;
        logged = now;
        if (now.active() && !before.active()) {
            log.info("recovery has ended; voting from log height {}", now.logHeight());
            recovered.complete(null);
        }
        if (now.sealedEarly().isPresent() && !now.sealedEarly().equals(before.sealedEarly())) {
            log.warn("it {}", Health.explainEarlySeal(now.sealedEarly().get()));
        }
        if (now.isSuperseded() && !before.isSuperseded()) {
            log.warn("it {}", Health.SUPERSEDED);
        }
        if (now.outgrown() && !before.outgrown()) {
            log.warn("it {}", Health.OUTGROWN);
        }
        if (now.diskStalled() && !before.diskStalled()) {
            log.warn("it {}", Health.STALLED);
        } else if (before.diskStalled() && !now.diskStalled()) {
            log.info("the disk answers again");
        }
        if (before.refilling() && !now.refilling()) {
            log.info("the store holds all that this process may once have held");
        }
        if (before.active() && now.voting() < now.quorum() && before.voting() >= now.quorum()) {
            log.warn(
                    "only {} validators are heard voting, and {} are needed; it misses {}",
                    now.voting(),
                    now.quorum(),
                    now.peers().stream()
                            .filter(peer -> !peer.voting())
                            .map(Health.Neighbour::validator)
                            .toList());
        } else if (before.active() && now.voting() >= now.quorum() && before.voting() < now.quorum()) {
            log.info("a quorum is heard voting");
        }
        watchClock(now);
        logSettlements();
        core.after(PERIOD, this::look);
    }

    private void logSettlements() {
        List<CloseTimes.Times> settled = validator.self().closeTimes().recent().stream()
                .filter(times -> times.steps().containsKey(CloseTimes.Step.SETTLEMENT))
                .toList();
        for (CloseTimes.Times times : settled) {
            if (loggedTimes.stream().noneMatch(times::isOfSameAuction)) {
                log.info("auction {} is settled; ms after the close: {}", times.auction(), times);
                log.info("auction {}: ms of processor time until each step: {}", times.auction(), times.cpuMs());
                times.load().ifPresent(load -> log.info("auction {}: {}", times.auction(), load));
            }
        }
        loggedTimes = settled;
    }

    private void watchClock(Health now) {
        if (!now.skewed() && skewedLooks >= SKEWED_LOOKS) {
            log.info("the clock agrees with the other validators' again");
        }
        skewedLooks = now.skewed() ? skewedLooks + 1 : 0;
        if (skewedLooks == SKEWED_LOOKS) {
            log.warn(
                    "the clock is {} ms {} the other validators'; check time synchronisation",
                    Math.abs(now.clockAheadMs()),
                    now.clockAheadMs() > 0 ? "ahead of" : "behind");
        }
    }
}
