package gavel.node.net;

import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds something that clients make the server hold, and that HTTP limits only for each connection. Past the bound the
 * connection with the most is closed, so a client that holds much cannot keep out one that holds little. Safe for any
 * thread.
 */
final class Quota {
    private final long most;
    private final Map<HttpConnection, Long> held = new HashMap<>();
    private long total;

    Quota(long most) {
        this.most = most;
    }

    /** Counts {@code amount} against a connection until {@code release} completes, either way. */
    void hold(HttpConnection connection, long amount, Future<?> release) {
        if (!release.isComplete()) {
            Optional<HttpConnection> greediest = take(connection, amount);
            release.onComplete(_ -> give(connection, amount));
            greediest.ifPresent(Quota::drop);
        }
    }

    synchronized void forget(HttpConnection connection) {
        total -= held.getOrDefault(connection, 0L);
        held.remove(connection);
    }

    /** An orderly close would wait for a client that may never read its farewell. */
    private static void drop(HttpConnection connection) {
        var _ = ((HttpServerConnection) connection)
                .channelHandlerContext()
                .pipeline()
                .firstContext()
                .close();
    }

    /** Returns the connection that must go to make room, if one must. */
    private synchronized Optional<HttpConnection> take(HttpConnection connection, long amount) {
        held.merge(connection, amount, Long::sum);
        total += amount;
        if (total <= most) {
            return Optional.empty();
        }
        HttpConnection greediest =
                Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
        forget(greediest);
        return Optional.of(greediest);
    }

    private synchronized void give(HttpConnection connection, long amount) {
        Long before = held.remove(connection);
        if (before != null) {
            total -= Math.min(before, amount);
            if (before > amount) {
                held.put(connection, before - amount);
            }
        }
    }
}
