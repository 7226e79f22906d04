package gavel.cli.desk;

import gavel.client.clock.Moment;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.NothingSent;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * When one call was made, and whether its caller is still there. A call can lie in a stalled desk's socket until long after its
 * caller has given up and said something else. Thread-safe.
 */
final class Presence {
    /** Every answer has the desk's time, in nanoseconds. */
    private static final String TIME = "gavel-time";

    /** When the call was made, counted from such a time. So the caller's own clock need not be right. */
    private static final String GIVEN = "gavel-given";

    /** Any call may take so long on its way. */
    private static final Duration USUAL = Duration.ofMillis(250);

    private static final Duration MOST_HELD_UP = Duration.ofSeconds(5);

    private final Moment came = Moment.now();
    private final RoutingContext http;
    private final Context loop;
    private volatile boolean hasTicket;

    private Presence(RoutingContext http) {
        this.http = http;
        this.loop = http.vertx().getOrCreateContext();
    }

    /** Takes each call before its body is read, which may be slow. */
    static void note(RoutingContext http) {
        http.put(Presence.class.getName(), new Presence(http));
        http.addHeadersEndHandler(_ -> http.response().putHeader(TIME, Long.toString(Times.nowNs())));
        http.next();
    }

    static Presence of(RoutingContext http) {
        return Objects.requireNonNull(http.get(Presence.class.getName()));
    }

    /** Gives the call its place in the folder's order. It throws if the call was held up for so long that anything may have been said. */
    Arrival arriveIn(AccountFolder folder) {
        String givenNs = http.request().getHeader(GIVEN);
        if (givenNs != null && !givenNs.matches("[1-8][0-9]{18}")) {
            throw new IllegalArgumentException("the header " + GIVEN + " must be the nanoseconds since 1970");
        }
        Duration heldUp = Duration.ofNanos(givenNs == null ? 0 : came.wallNs() - Long.parseLong(givenNs));
        if (heldUp.compareTo(MOST_HELD_UP) > 0) {
            throw NothingSent.overtaken(
                    "by the desk's clock it was made %d s ago, and your bids may have been changed while it"
                            .formatted(heldUp.toSeconds()));
        }
        Moment now = Moment.now();
        Duration way = came.until(now).plus(heldUp.isPositive() ? heldUp : Duration.ZERO);
        return folder.arrive(now, way.compareTo(USUAL) > 0 ? way : Duration.ZERO);
    }

    /** An answer, perhaps a ticket, is about to go. It returns false if the caller has hung up. Call it on the connection's thread. */
    boolean isAnswered() {
        hasTicket = !http.response().closed();
        return hasTicket;
    }

    /** One that has a ticket is there until it drops its instruction. This blocks briefly. */
    boolean isThere() {
        CompletableFuture<Boolean> isThere = new CompletableFuture<>();
        // The timer lets the connection's thread first read what has come, which may be the hang-up.
        loop.runOnContext(_ -> loop.owner()
                .setTimer(1, _ -> isThere.complete(hasTicket || !http.response().closed())));
        return isThere.join();
    }
}
