package gavel.cli.desk;

import gavel.client.clock.Moment;
import gavel.client.trader.Caller;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * When one call was made, and whether its caller is still there. A call can lie in a stalled desk's socket until long after its
 * caller has given up and said something else. Thread-safe.
 */
final class Presence {
    /** This machine's time when the call was made, in nanoseconds. */
    private static final String GIVEN = "gavel-given";

    private final Moment came = Moment.now();
    private final RoutingContext http;
    private final Context loop;
    private volatile CompletableFuture<Boolean> found = new CompletableFuture<>();
    private volatile boolean hasTicket;

    /** Call it on the connection's thread. */
    Presence(RoutingContext http) {
        this.http = http;
        this.loop = http.vertx().getOrCreateContext();
    }

    Caller caller() {
        String givenNs = http.request().getHeader(GIVEN);
        if (givenNs != null && !givenNs.matches("[1-8][0-9]{18}")) {
            throw new IllegalArgumentException("the header " + GIVEN + " must be the nanoseconds since 1970");
        }
        long heldUpNs = givenNs == null ? 0 : Math.max(0, came.wallNs() - Long.parseLong(givenNs));
        return new Caller() {
            @Override
            public Moment given() {
                return came;
            }

            @Override
            public Duration heldUp() {
                return Duration.ofNanos(heldUpNs);
            }

            @Override
            public boolean goesAhead() {
                return find(Duration.ofSeconds(1));
            }
        };
    }

    /** An answer, perhaps a ticket, is about to go. Call it on the connection's thread. */
    void isAnswered() {
        hasTicket = !http.response().closed();
    }

    /** The caller has come with its ticket. */
    void asks() {
        found.complete(true);
    }

    /** One that has a ticket shows by its next question that it waits. */
    private boolean find(Duration patience) {
        CompletableFuture<Boolean> presence = new CompletableFuture<>();
        found = presence;
        // The timer lets the connection's thread first read what has come, which may be the hang-up.
        loop.runOnContext(_ -> loop.owner().setTimer(1, _ -> {
            if (hasTicket) {
                var _ = presence.completeOnTimeout(true, patience.toMillis(), TimeUnit.MILLISECONDS);
            } else {
                presence.complete(!http.response().closed());
            }
        }));
        return presence.join();
    }
}
