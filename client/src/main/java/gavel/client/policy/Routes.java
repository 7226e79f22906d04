package gavel.client.policy;

import gavel.client.policy.Route.Grade;
import gavel.protocol.Cluster;
import gavel.protocol.api.Outlook;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One client's table of the validators of one shard. It ranks them and bars none, so a wrong guess only costs time. */
public final class Routes {
    /** Taken for the round trip until a connection has opened. */
    private static final long FIRST_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Loads that differ by fewer entries count as equal, so a small sender stays with a validator that it just heard. */
    private static final int LOAD_STEP = 64;

    /** The time to send and check one entry that is ahead on the same connection. */
    private static final long ENTRY_NS = TimeUnit.MICROSECONDS.toNanos(125);

    /** A calm cluster 20 ms across takes 50 to 60. */
    private static final int BUSY_MS = 65;

    /** Validators whose receipts take longer have no time for standbys. */
    private static final int STRAINED_MS = 120;

    private static final int STRAINED_AT_THE_PEAK_MS = 80;
    private static final long PEAK_NS = TimeUnit.SECONDS.toNanos(8);

    private static final int MOST_BURST_LISTENERS = 64;

    private static final double RECEIPT_ROUND_TRIPS = 5.75;

    final Outage outage = new Outage();
    final Backlog backlog;
    final Window window;
    final Budget budget;
    final DialBudget dials;

    private final Cluster cluster;
    private final Transport transport;
    private final List<Route> routes;
    private final Patience notice = new Patience(1.25);
    private final Patience receipt = new Patience(RECEIPT_ROUND_TRIPS);

    /** For a receipt with no further notice before it. A slow cluster sends those, and so leaves this low. */
    private final Patience word = new Patience(RECEIPT_ROUND_TRIPS);

    private long roundTripNs = FIRST_ROUND_TRIP_NS;

    /** Until then a slow receipt shows that the connections work, and that the whole cluster may be short of time. */
    private long slowUntilNs;

    /** Until then a late notice or pong shows that a silent connection need not be dead. */
    private long laggingUntilNs;

    /** When the latest outlook came, and the wait that it told of. */
    private long outlookNs;

    private int expectedMs;

    /** What the request before was told, or this one if it is the first. */
    private int earlierMs;

    /** Bounded by the requests in flight. */
    private List<Runnable> listeners = new ArrayList<>(0);

    private final Queue<Runnable> burstListeners = new ArrayDeque<>(0);

    public Routes(Cluster cluster, Transport transport) {
        this.cluster = cluster;
        this.transport = transport;
        this.slowUntilNs = transport.monotonicNs();
        this.laggingUntilNs = slowUntilNs;
        this.budget = new Budget(transport);
        this.dials = new DialBudget(this, transport);
        this.backlog = new Backlog(transport);
        this.window = new Window(cluster.size());
        this.routes =
                IntStream.rangeClosed(1, cluster.size()).mapToObj(Route::new).toList();
    }

    public Budget budget() {
        return budget;
    }

    public DialBudget dials() {
        return dials;
    }

    /** Whether a close is near, and the whole cluster seems short of time. Nothing should then be sent that can wait. */
    public boolean isSlow() {
        return budget.isNearAClose() && (budget.isTight() || dials.areDialsUnanswered());
    }

    /** Dials unless there is a connection, and notes that it is wanted. */
    public void use(int validator) {
        Route route = to(validator);
        route.used(0, transport.monotonicNs());
        if (!route.isLinked()) {
            route.dialled(transport.monotonicNs());
            route.expectBy(transport.monotonicNs() + handshakeNs() + noticeNs());
            transport.dial(validator);
        }
    }

    /** A handshake also waits for processors, so a ping measures the round trip better. */
    public void onOpened(int validator) {
        to(validator).opened(transport.monotonicNs());
        measureRoundTrip();
        wake();
        ping(to(validator));
    }

    /** If even the first to answer a search is late, everyone is overloaded, and later notices get as long. */
    public void onPong(int validator) {
        long nowNs = transport.monotonicNs();
        long waitNs = to(validator).ponged(nowNs);
        noteLag(waitNs);
        measureRoundTrip();
        if (!listeners.isEmpty()) {
            notice.took(waitNs, nowNs);
        }
        wake();
    }

    /** A long reply is arriving, and a pong would be behind it. */
    public void onReceiving(int validator) {
        to(validator).used(0, transport.monotonicNs());
        to(validator).heard(transport.monotonicNs());
    }

    /** The dialling failed or the connection ended, other than by {@link Transport#hangUp}. */
    public void onEnded(int validator) {
        to(validator).ended(Grade.FAILED, transport.monotonicNs());
    }

    /** Every validator, in the order in which to ask them a question. */
    public List<Integer> preference() {
        List<Integer> order = new ArrayList<>();
        ValidatorSet listed = ValidatorSet.NONE;
        while (order.size() < routes.size()) {
            order.add(best(listed, _ -> true).orElseThrow().validator);
            listed = listed.with(order.getLast());
        }
        return order;
    }

    Cluster cluster() {
        return cluster;
    }

    Transport transport() {
        return transport;
    }

    List<Route> all() {
        return routes;
    }

    /** Where ticks are slow, notices wait in the same queues, and a copy for each late one would keep those full. */
    long noticeNs() {
        return noticeNs(Long.MAX_VALUE);
    }

    /** A slow cluster's word buys at most half of the time that is left. */
    long noticeNs(long untilCloseNs) {
        long calmNs = calmNoticeNs();
        long expectedNs = TimeUnit.MILLISECONDS.toNanos(expectedMs);
        long busyNs = isBusy() ? Math.clamp(expectedNs, calmNs * 3 / 2, calmNs * 5 / 2) : 0;
        long slowNs = isSlow() ? Math.min(Math.min(expectedNs, untilCloseNs) / 2, Budget.SLOW_NS) : 0;
        slowNs = untilCloseNs <= 0 && (isBusy() || isSlow()) ? Budget.SLOW_NS : slowNs;
        long nowNs = transport.monotonicNs();
        long thinnedNs = hasSeenACrash(untilCloseNs) ? Math.min(Math.abs(untilCloseNs) / 3, trustNs()) : 0;
        return Math.max(Math.max(notice.ns(roundTripNs, nowNs), thinnedNs), Math.max(busyNs, slowNs));
    }

    /** One that resets connections leaves no silent ones, and in the peak its survivors are short of time. */
    private boolean hasSeenACrash(long untilCloseNs) {
        long nowNs = transport.monotonicNs();
        return untilCloseNs < PEAK_NS && count(route -> route.hasJustBroken(nowNs)) > 0;
    }

    long calmNoticeNs() {
        return notice.calmNs(roundTripNs);
    }

    /** A pong needs no work. */
    long pongNs() {
        return noticeNs() - roundTripNs / 2;
    }

    /** The longest that validators' own word can keep a bid from five of them. */
    long trustNs() {
        return 2 * receipt.calmNs(roundTripNs);
    }

    /** A validator that takes this long is slower than this client has lately seen. It is 0 if there is no other to go to. */
    long worthLeavingNs() {
        long nowNs = transport.monotonicNs();
        boolean hasChoice = count(route -> route.isOpen() && !route.isSilent(nowNs)) > 1;
        // Where all are slow, a refusal would only double the bid's packets.
        return !hasChoice ? 0 : budget.isTight() ? Attempt.ANY_WAIT_NS : receiptNs() - roundTripNs;
    }

    long receiptNs() {
        return receipt.ns(roundTripNs, transport.monotonicNs());
    }

    long wordNs() {
        return word.ns(roundTripNs, transport.monotonicNs());
    }

    /** The median over the validators, which no few of them can move. */
    long roundTripNs() {
        return roundTripNs;
    }

    /** Among equals, each is as likely as any other. */
    Optional<Route> best(ValidatorSet except, Predicate<Route> wanted) {
        long nowNs = transport.monotonicNs();
        Route best = null;
        int equals = 0;
        for (Route route : routes) {
            if (except.has(route.validator) || !wanted.test(route)) {
                continue;
            }
            int order = best == null ? -1 : compare(route, best, nowNs);
            equals = order < 0 ? 1 : order == 0 ? equals + 1 : equals;
            if (order < 0 || (order == 0 && transport.random().nextInt(equals) == 0)) {
                best = route;
            }
        }
        return Optional.ofNullable(best);
    }

    /** How many validators the cluster works without. */
    int expendable() {
        return cluster.size() - cluster.quorum();
    }

    /** Whether so many have failed that the trouble is everyone's or this machine's. */
    boolean haveMostFailed() {
        long nowNs = transport.monotonicNs();
        return count(route -> route.grade(nowNs) == Grade.FAILED) > cluster.quorum();
    }

    /** Whether some connection outside {@code except} has not been busy, or worse, of late. */
    boolean hasRoom(ValidatorSet except) {
        long nowNs = transport.monotonicNs();
        return count(route -> !except.has(route.validator) && route.grade(nowNs).compareTo(Grade.BUSY) < 0) > 0;
    }

    /** How long until some connection outside {@code except} that answers is worth a copy. It is 0 if there is none. */
    long untilWorthACopyNs(ValidatorSet except, long ageNs) {
        long nowNs = transport.monotonicNs();
        return routes.stream()
                .filter(route -> route.isOpen() && isHope(route, except, nowNs))
                .mapToLong(route -> budget.untilWorthACopyNs(route, ageNs))
                .min()
                .orElse(0);
    }

    /** Not if every connection is silent, or more than may be gone. A handshake would add to everyone's trouble. */
    boolean mayDialFreely() {
        long nowNs = transport.monotonicNs();
        int silent = count(route -> route.isSilent(nowNs));
        return silent == 0 || (!isLagging() && silent <= expendable() && silent < count(Route::isLinked));
    }

    /** Whether receipts do come, but slowly. A new connection would be no quicker, and would keep a newcomer waiting. */
    boolean isServedSlowly() {
        return slowUntilNs - transport.monotonicNs() > 0 && count(Route::isOpen) > 0;
    }

    /** Takes a validator's word on the cluster, in place of the last one's. It says nothing of itself. */
    void hear(Route from, Outlook outlook, boolean isRequestsFirst) {
        long nowNs = transport.monotonicNs();
        if (isRequestsFirst) {
            earlierMs = expectedMs > 0 ? expectedMs : outlook.waitMs();
        }
        outlookNs = nowNs;
        expectedMs = outlook.waitMs();
        if (TimeUnit.MILLISECONDS.toNanos(expectedMs) > Budget.SLOW_NS) {
            budget.onSlowSign();
        }
        for (Route route : routes) {
            if (!route.equals(from)) {
                route.setNamed(outlook.names(route.validator), nowNs);
            }
        }
    }

    /** Whether validators are short enough of time that their packets count for more than a bid's last milliseconds. */
    boolean isBusy() {
        return expectedMs > BUSY_MS && transport.monotonicNs() - outlookNs < Route.HEARSAY_NS;
    }

    /**
     * Whether a validator that answers has a bid, and the latest to take one said that receipts are very slow. Slow ones refuse copies,
     * so it takes two that sit on none.
     */
    boolean isHeldInASlowCluster() {
        long nowNs = transport.monotonicNs();
        return TimeUnit.MILLISECONDS.toNanos(expectedMs) > Budget.SLOW_NS
                && count(route -> route.isOpen() && !route.isSilent(nowNs) && route.copiesTaken == 0) > 1
                && count(route -> route.isOpen() && route.entriesInFlight() > 0 && !route.isSilent(nowNs)) > 0;
    }

    /** Whether they have no time for standbys. In the last seconds the load grows faster than outlooks can tell. */
    boolean isStrained(long untilCloseNs) {
        long ageNs = transport.monotonicNs() - outlookNs;
        if (hasSeenACrash(untilCloseNs)) {
            return true;
        }
        // One that has just stalled tells of a longer wait by itself, and that is when standbys pay.
        return untilCloseNs < PEAK_NS
                ? Math.min(expectedMs, earlierMs) > STRAINED_AT_THE_PEAK_MS && ageNs < Route.HEARSAY_NS
                : expectedMs > STRAINED_MS && ageNs < Patience.MEMORY_NS;
    }

    /** Whether none answers and none is about to open, so that only a new one can help. */
    boolean hasOnlySilentConnections() {
        long nowNs = transport.monotonicNs();
        int silent = count(route -> (route.isOpen() && route.isSilent(nowNs)) || isDeadDial(route));
        return !isLagging() && silent > 0 && silent == count(Route::isLinked);
    }

    /** Whether its handshake is overdue, while the client has tried so few validators that all of them may be gone. */
    boolean isDeadDial(Route route) {
        return route.isLinked()
                && !route.isOpen()
                && route.isSilent(transport.monotonicNs())
                && count(Route::isLinked) <= expendable();
    }

    /** Notes a request, and returns how much longer than usual its answer may take. */
    long carry(Route route, int entries) {
        long nowNs = transport.monotonicNs();
        use(route.validator);
        route.used(entries, nowNs);
        long extraNs = route.entriesInFlight() * ENTRY_NS + (route.isOpen() ? 0 : handshakeNs());
        route.expectBy(nowNs + extraNs + noticeNs());
        return extraNs;
    }

    /**
     * The round trip may have been measured only during a burst, so a quicker notice corrects it.
     *
     * @param typical whether the wait says anything about the cluster
     */
    void noticed(Route route, long waitNs, boolean typical) {
        route.heard(transport.monotonicNs());
        noteLag(waitNs);
        if (route.answeredIn(waitNs)) {
            measureRoundTrip();
        }
        if (typical) {
            notice.took(waitNs, transport.monotonicNs());
        }
        wake();
    }

    /**
     * After a slow receipt the next bid goes elsewhere. So clients leave slow validators, and none can stretch their
     * patience by steps. A copy's receipt may have been under way already, so it shows a slow cluster but never a quick one.
     */
    void receiptTook(Route route, long waitNs, boolean wasCopy, boolean wasExcused) {
        boolean late = waitNs > receipt.calmNs(roundTripNs);
        if (late) {
            route.blame(Grade.SLOW, transport.monotonicNs());
            slowUntilNs = remembered(slowUntilNs, waitNs);
        }
        if (late || !wasCopy) {
            receipt.took(waitNs, transport.monotonicNs());
            if (!wasExcused) {
                word.took(waitNs, transport.monotonicNs());
            }
        }
    }

    /** Runs {@code action} once, when next a notice or a pong comes or a connection opens. */
    void whenHeard(Runnable action) {
        listeners.add(action);
    }

    /** Runs {@code action} once, when next a burst has its notice. If none comes, only the latest are kept. */
    void whenBurstNoticed(Runnable action) {
        if (burstListeners.size() == MOST_BURST_LISTENERS) {
            burstListeners.remove();
        }
        burstListeners.add(action);
    }

    void onBurstNoticed() {
        while (!burstListeners.isEmpty()) {
            burstListeners.remove().run();
        }
    }

    /**
     * Looks for a live validator outside {@code except}. All of a client's bids share the pings, and one handshake at a
     * time. It dials only once no connection is left to hope for, as when a NAT has forgotten them.
     * If it has one to everyone, it replaces the least used, but keeps enough to have an honest validator among them.
     */
    void seekLife(ValidatorSet except) {
        long nowNs = transport.monotonicNs();
        boolean hasUnnamed = count(route -> isHope(route, except, nowNs) && !route.isNamed(nowNs)) > 0;
        for (Route route : routes) {
            if (route.isOpen() && !except.has(route.validator) && !(hasUnnamed && route.isNamed(nowNs))) {
                pingInItsTurn(route);
            }
        }
        if (!isServedSlowly()
                && !isLagging()
                && mayDialOneMore(nowNs)
                && count(route -> isHope(route, except, nowNs)) == 0) {
            if (count(route -> !route.isLinked() && !except.has(route.validator)) == 0
                    && count(Route::isOpen) > expendable() + 1) {
                best(except, Route::isOpen).ifPresent(route -> hangUp(route, Grade.GOOD));
            }
            best(except, route -> !route.isLinked()).ifPresent(route -> use(route.validator));
        }
    }

    private static boolean isHope(Route route, ValidatorSet except, long nowNs) {
        return route.isLinked() && !route.isSilent(nowNs) && !except.has(route.validator);
    }

    void pingInItsTurn(Route route) {
        if (route.isOpen() && !route.isPinging() && budget.take(Budget.Use.PING)) {
            ping(route);
        }
    }

    private void ping(Route route) {
        route.pinged(transport.monotonicNs());
        route.expectBy(transport.monotonicNs() + pongNs());
        transport.ping(route.validator);
    }

    void hangUp(Route route, Grade why) {
        route.ended(why, transport.monotonicNs());
        transport.hangUp(route.validator);
    }

    long handshakeNs() {
        return 3 * roundTripNs;
    }

    /** Two handshakes may be with dead validators. Past that, each that is unanswered doubles the wait for the next. */
    private boolean mayDialOneMore(long nowNs) {
        Predicate<Route> isDialling = route -> route.isLinked() && !route.isOpen();
        long waitNs = Math.min((handshakeNs() / 4) << count(isDialling), Deadline.LONG_NS);
        return count(isDialling.and(route -> nowNs - route.heardNs() < waitNs)) == 0;
    }

    private boolean isLagging() {
        return laggingUntilNs - transport.monotonicNs() > 0 && count(Route::isOpen) > 0;
    }

    private void noteLag(long waitNs) {
        if (waitNs > Budget.SLOW_NS + roundTripNs) {
            budget.onSlowSign();
        }
        if (waitNs > 2 * calmNoticeNs()) {
            laggingUntilNs = remembered(laggingUntilNs, waitNs);
        }
    }

    /** A long wait says something about the next three such. */
    private long remembered(long untilNs, long waitNs) {
        long nowNs = transport.monotonicNs();
        return nowNs + Math.max(untilNs - nowNs, Math.min(3 * waitNs, Patience.MEMORY_NS));
    }

    int count(Predicate<Route> wanted) {
        int count = 0;
        for (Route route : routes) {
            count += wanted.test(route) ? 1 : 0;
        }
        return count;
    }

    private void wake() {
        if (!listeners.isEmpty()) {
            List<Runnable> woken = listeners;
            listeners = new ArrayList<>(0);
            woken.forEach(Runnable::run);
        }
    }

    private Route to(int validator) {
        return routes.get(validator - 1);
    }

    private static int compare(Route one, Route other, long nowNs) {
        int order = one.grade(nowNs).compareTo(other.grade(nowNs));
        if (order == 0) {
            order = Boolean.compare(one.isNamed(nowNs), other.isNamed(nowNs));
        }
        if (order == 0) {
            order = Integer.compare(one.entriesInFlight() / LOAD_STEP, other.entriesInFlight() / LOAD_STEP);
        }
        if (order == 0) {
            order = Boolean.compare(other.isOpen(), one.isOpen());
        }
        if (order == 0 && (one.isSilent(nowNs) || one.grade(nowNs) == Grade.SLOW)) {
            // Unanswered entries are the only sign of which queue is longer, or of who sits on them.
            order = Integer.compare(one.entriesInFlight(), other.entriesInFlight());
        }
        return order == 0 && one.isOpen() ? Long.signum(other.heardNs() - one.heardNs()) : order;
    }

    private void measureRoundTrip() {
        long[] knownNs = routes.stream()
                .mapToLong(Route::roundTripNs)
                .filter(ns -> ns < Long.MAX_VALUE)
                .toArray();
        Arrays.sort(knownNs);
        roundTripNs = knownNs[(knownNs.length - 1) / 2];
    }
}
