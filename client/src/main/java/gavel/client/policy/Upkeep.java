package gavel.client.policy;

import gavel.client.policy.Route.Grade;
import gavel.protocol.api.Limits;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a client's connections. Around a close it has spares, and pings those that are idle.
 * Every client does this, so all of it is spread out in time, and none is done in the last seconds.
 */
public final class Upkeep {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long ROUND_NS = 5 * SECOND_NS;

    /** Enough for a bid and its first two waves of copies. More cost validators too much (journal/client-policy.md). */
    private static final int MOST_NEAR_A_CLOSE = 5;

    /** The spares are opened between these two times before a close. */
    private static final long SPARES_FROM_NS = 600 * SECOND_NS;

    private static final long SPARES_BY_NS = 30 * SECOND_NS;

    /** From this long before a close, a client that has read from a quorum keeps those connections for its next read. */
    private static final long RUSH_NS = 180 * SECOND_NS;

    /** Shorter than a NAT's memory of an idle connection, which is a minute or more. */
    private static final long IDLE_NS = 45 * SECOND_NS;

    /** Missing connections are dialled over no less a time, since every client may have lost some at once. */
    private static final long SPREAD_NS = 20 * SECOND_NS;

    private static final long UNUSED_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LONGEST_WAIT_MS) + ROUND_NS;

    private final Routes routes;
    private final Transport transport;
    private final int standing;
    private final NavigableSet<Long> closesNs = new TreeSet<>();
    private boolean kept;
    private boolean running;

    /** @param standing how many connections to keep when no close is near */
    public Upkeep(Routes routes, int standing) {
        this.routes = routes;
        this.transport = routes.transport();
        this.standing = standing;
    }

    /** How many connections a client keeps near a close, if the cluster works without so many validators. */
    public static int nearAClose(int expendable) {
        return Math.min(expendable + 1, MOST_NEAR_A_CLOSE);
    }

    /** Dials the standing connections now, and from now on replaces those that end. */
    public void keepOpen() {
        kept = true;
        for (int missing = standing - linked().size(); missing > 0; missing--) {
            dialOne();
        }
        start();
    }

    /** The client may bid in an auction that closes then. */
    public void expect(long closeNs) {
        routes.budget.expect(closeNs);
        long leftNs = closeNs - transport.wallNs();
        if (leftNs > 0 && closesNs.add(closeNs) && leftNs < SPARES_FROM_NS) {
            keepOpen();
        }
        start();
    }

    /** Sees that connections which were dialled for one question do not stay for ever. */
    public void start() {
        if (!running) {
            running = true;
            var _ = transport.after(transport.random().nextLong(ROUND_NS / 2, ROUND_NS * 3 / 2), this::round);
        }
    }

    private void round() {
        running = false;
        if (transport.isClosed()) {
            return;
        }
        // The spares stay through the opening, which hanging up would slow.
        closesNs.headSet(transport.wallNs() - SPARES_BY_NS).clear();
        Long nextNs = closesNs.ceiling(transport.wallNs() - ROUND_NS);
        long leftNs = nextNs == null ? Long.MAX_VALUE : nextNs - transport.wallNs();
        if (leftNs > (routes.isBusy() ? 3 * ROUND_NS : ROUND_NS) && !routes.isSlow()) {
            tend(leftNs);
        }
        if (kept || !closesNs.isEmpty() || !linked().isEmpty()) {
            start();
        }
    }

    private void tend(long leftNs) {
        boolean near = leftNs < SPARES_FROM_NS;
        int wanted = near ? Math.max(standing, nearAClose(routes.expendable())) : standing;
        boolean justClosed = closesNs.floor(transport.wallNs()) != null;
        long nowNs = transport.monotonicNs();
        List<Route> linked = linked();
        boolean readsInRush =
                leftNs < RUSH_NS && linked.size() >= routes.cluster().quorum();
        int surplus = justClosed || readsInRush ? 0 : linked.size() - wanted;
        for (Route route : linked) {
            boolean unused = nowNs - route.usedNs() >= UNUSED_NS;
            boolean idle = nowNs - route.heardNs() >= IDLE_NS;
            // Datagrams do not keep the stream in a NAT's memory.
            boolean unpinged = nowNs - route.pingedNs() >= IDLE_NS;
            if (route.isPinging() && idle) {
                routes.hangUp(route, Grade.FAILED);
            } else if (unused && surplus-- > 0) {
                routes.hangUp(route, Grade.GOOD);
            } else if ((near && unpinged) || route.isSilent(nowNs)) {
                routes.pingInItsTurn(route);
            }
        }
        int missing = near || kept ? wanted - linked().size() : 0;
        long overNs = near ? Math.max(SPREAD_NS, leftNs - SPARES_BY_NS) : SPREAD_NS;
        // A NAT that has forgotten one connection has forgotten them all, so this may be several in a round.
        long dueNs = missing * ROUND_NS - transport.random().nextLong(overNs);
        for (; dueNs > 0; dueNs -= overNs) {
            dialOne();
        }
    }

    private void dialOne() {
        long nowNs = transport.monotonicNs();
        routes.best(ValidatorSet.NONE, route -> route.grade(nowNs) == Grade.UNCONNECTED)
                .ifPresent(route -> routes.use(route.validator));
    }

    private List<Route> linked() {
        return routes.all().stream().filter(Route::isLinked).toList();
    }
}
