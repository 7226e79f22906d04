package gavel.node.net;

import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the requests that clients have begun and not finished sending. HTTP/2 limits them only per connection, and each
 * holds memory until its sender ends it, even once it is refused. Past the bound the connection with the most is closed,
 * so a client that holds many cannot keep out one that holds few. Safe for any thread.
 */
final class Unfinished {
    private final long most;
    private final Map<HttpConnection, Integer> counts = new HashMap<>();
    private long total;

    Unfinished(long most) {
        this.most = most;
    }

    /** Call it on the request's event loop, before its body is read. */
    void watch(HttpServerRequest request) {
        if (!request.isEnded()) {
            HttpConnection connection = request.connection();
            Optional<HttpConnection> greediest = begin(connection);
            request.end().onComplete(_ -> finish(connection));
            greediest.ifPresent(HttpConnection::close);
        }
    }

    synchronized void forget(HttpConnection connection) {
        total -= counts.getOrDefault(connection, 0);
        counts.remove(connection);
    }

    /** Returns the connection that must go to make room, if one must. */
    private synchronized Optional<HttpConnection> begin(HttpConnection connection) {
        counts.merge(connection, 1, Integer::sum);
        if (++total <= most) {
            return Optional.empty();
        }
        HttpConnection greediest =
                Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
        forget(greediest);
        return Optional.of(greediest);
    }

    private synchronized void finish(HttpConnection connection) {
        if (counts.containsKey(connection)) {
            total--;
            counts.compute(connection, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
