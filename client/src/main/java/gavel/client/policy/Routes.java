package gavel.client.policy;

import gavel.protocol.Cluster;
import gavel.protocol.api.Outlook;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One client's table of the validators of one shard. It ranks them and bars none, so a wrong guess only costs time. */
public final class Routes {
    /** Loads that differ by fewer entries count as equal, so a small sender stays with one validator. */
    private static final int LOAD_STEP = 64;

    final Cluster cluster;
    final Transport transport;
    final List<Route> all;
    final Pace pace;
    final Pacer pacer;
    final Dials dials;
    final Courier courier;
    final Window window;

    private final ReadPace reads = new ReadPace(this);
    private long verdicts;

    public Routes(Cluster cluster, Transport transport) {
        this.cluster = cluster;
        this.transport = transport;
        this.pace = new Pace(transport);
        this.pacer = new Pacer(transport);
        this.dials = new Dials(this);
        this.courier = new Courier(transport);
        this.window = new Window(cluster.size());
        this.all = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> new Route(validator, transport.random().nextInt(), nowNs()))
                .toList();
    }

    public ReadPace reads() {
        return reads;
    }

    public Dials dials() {
        return dials;
    }

    /** Whether a close is near, and the whole cluster seems short of time. Nothing should then be sent that can wait. */
    public boolean isSlow() {
        return pace.isSlow();
    }

    /** An answer is overdue on a connection that works. */
    public void onOverdue() {
        pace.onWaited(Long.MAX_VALUE);
    }

    /** Dials unless there is a connection, and notes that it is wanted. */
    public void use(int validator) {
        Route route = to(validator);
        route.usedNs = nowNs();
        if (!route.isLinked()) {
            route.dialled(route.usedNs);
            route.expectBy(route.usedNs + pace.handshakeNs() + pace.noticeNs());
            transport.dial(validator);
        }
    }

    /** A handshake also waits for processors, so a ping measures the round trip better. */
    public void onOpened(int validator) {
        to(validator).opened(nowNs());
        measureRoundTrip();
        courier.onNews();
        if (!isSlow()) {
            ping(to(validator));
        }
    }

    public void onPong(int validator) {
        to(validator).isPinging = false;
        onPromptAnswer(to(validator), nowNs() - to(validator).pingedNs);
        courier.onNews();
    }

    /** A long reply is arriving, and a pong would be behind it. */
    public void onReceiving(int validator) {
        to(validator).usedNs = nowNs();
        to(validator).heard(nowNs());
    }

    /** The dialling failed or the connection ended, other than by {@link Transport#hangUp}. */
    public void onEnded(int validator) {
        to(validator).ended(true, nowNs());
        strike(to(validator));
        courier.onNews();
    }

    /** Every validator, in the order in which to ask them a question. */
    public List<Integer> preference() {
        return all.stream().sorted(ranking()).map(route -> route.validator).toList();
    }

    long nowNs() {
        return transport.monotonicNs();
    }

    Optional<Route> best(Predicate<Route> wanted) {
        return all.stream().filter(wanted).min(ranking());
    }

    int count(Predicate<Route> wanted) {
        int count = 0;
        for (Route route : all) {
            count += wanted.test(route) ? 1 : 0;
        }
        return count;
    }

    /** How many validators the cluster works without. */
    int expendable() {
        return cluster.size() - cluster.quorum();
    }

    boolean hasSeenACrash() {
        long nowNs = nowNs();
        return count(route -> route.hasJustEnded(nowNs)) > 0;
    }

    /** Whether nothing speaks against it. */
    boolean isFit(Route route) {
        return grade(route, nowNs()) == 0;
    }

    /** A notice or a pong, which need no work, has taken so long. */
    void onPromptAnswer(Route route, long waitNs) {
        route.heard(nowNs());
        pace.onWaited(waitNs - pace.roundTripNs);
        if (waitNs < route.roundTripNs) {
            route.roundTripNs = waitNs;
            measureRoundTrip();
        }
    }

    /** Takes a validator's word on the cluster, in place of the last one's. After word of a long wait the next bid goes elsewhere. */
    void onOutlook(Route from, Outlook told, boolean isFirst) {
        long waitNs = TimeUnit.MILLISECONDS.toNanos(told.waitMs());
        from.told(waitNs, nowNs());
        pace.onTold(waitNs, isFirst);
        // A quorum cannot lag behind itself.
        boolean isCredible = Integer.bitCount(told.laggards()) < cluster.quorum();
        if (!isCredible || waitNs > 2 * pace.calmReceiptNs()) {
            demote(from);
        }
        if (!isCredible) {
            return;
        }
        for (Route route : all) {
            if (!route.equals(from) && told.names(route.validator)) {
                route.name(from.validator, nowNs());
            } else if (!route.equals(from)) {
                route.leaveUnnamed(nowNs());
            }
        }
    }

    /** After a slow receipt the next bid goes elsewhere, so no validator can stretch a client's patience by steps. */
    void onReceipt(Route route, boolean wasQuick) {
        route.pardon(nowNs());
        if (wasQuick) {
            route.told(0, nowNs());
        }
        route.standing = wasQuick ? ++verdicts : - ++verdicts;
        pacer.onReceipt();
        dials.onReceipt();
    }

    void demote(Route route) {
        route.standing = - ++verdicts;
    }

    void strike(Route route) {
        demote(route);
        route.strike(nowNs());
    }

    /** At most one is out on a connection, so a port that answers none gets no more. */
    void ping(Route route) {
        if (route.isOpen() && !route.isPinging) {
            route.isPinging = true;
            route.pingedNs = nowNs();
            route.expectBy(route.pingedNs + pace.noticeNs() - pace.roundTripNs / 2);
            transport.ping(route.validator);
        }
    }

    void hangUp(Route route) {
        route.ended(false, nowNs());
        transport.hangUp(route.validator);
    }

    private Comparator<Route> ranking() {
        long nowNs = nowNs();
        return Comparator.<Route>comparingInt(route -> grade(route, nowNs))
                .thenComparingInt(route -> route.entriesInFlight / LOAD_STEP)
                .thenComparingLong(route -> -route.standing)
                .thenComparingInt(route -> route.lot);
    }

    /** The lowest is best. */
    private int grade(Route route, long nowNs) {
        if (route.isSilent(nowNs)) {
            return 7;
        } else if (route.isStruck(nowNs)) {
            return 6;
        } else if (route.isFull()) {
            return 5;
        }
        return (route.isOpen() ? 0 : route.isLinked() ? 2 : 3) + (route.isNamed(nowNs) ? 1 : 0);
    }

    private Route to(int validator) {
        return all.get(validator - 1);
    }

    private void measureRoundTrip() {
        long[] knownNs = all.stream()
                .mapToLong(route -> route.roundTripNs)
                .filter(ns -> ns < Long.MAX_VALUE)
                .sorted()
                .toArray();
        pace.roundTripNs = knownNs[(knownNs.length - 1) / 2];
    }
}
