package gavel.node.net;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of the API's server. Bids, and all else that is posted, are routed as they arrive. Reads wait for
 * short turns between looks at the sockets, so a flood of them delays a bid by one turn.
 */
final class ServerLoop {
    private final Context context;
    private final Router router;
    private final ConnectionAcceptor acceptor;
    private final Quota unfinished;
    private final Quota unreadBytes;
    private final Map<HttpConnection, Caller> callers = new HashMap<>();
    private @Nullable FairQueue reads;

    ServerLoop(Context context, Router router, ConnectionAcceptor acceptor, Quota unfinished, Quota unreadBytes) {
        this.context = context;
        this.router = router;
        this.acceptor = acceptor;
        this.unfinished = unfinished;
        this.unreadBytes = unreadBytes;
        context.put(ServerLoop.class, this);
    }

    /** Empty for a request to any other server. */
    static Optional<ServerLoop> of(RoutingContext http) {
        return Optional.ofNullable(http.vertx().getOrCreateContext().get(ServerLoop.class));
    }

    Optional<Caller> caller(HttpConnection connection) {
        return Optional.ofNullable(callers.get(connection));
    }

    void holdUnread(HttpConnection connection, long bytes, Future<?> taken) {
        caller(connection).ifPresent(caller -> unreadBytes.hold(caller, bytes, taken));
    }

    void admit(HttpConnection connection) {
        connection.exceptionHandler(_ -> {});
        acceptor.caller(connection).ifPresent(caller -> {
            callers.put(connection, caller);
            connection.closeHandler(_ -> {
                callers.remove(connection);
                unreadBytes.forget(caller);
                unfinished.forget(caller);
            });
        });
    }

    void handle(HttpServerRequest request) {
        Caller caller = callers.get(request.connection());
        if (caller == null) {
            return;
        }
        if (!request.isEnded()) {
            unfinished.hold(caller, 1, request.end());
        }
        Runnable route = () -> {
            if (callers.containsKey(request.connection())) {
                router.handle(request);
            }
        };
        if (request.method().equals(HttpMethod.POST)) {
            route.run();
        } else if (!reads(caller).offer(caller, 1, route)) {
            caller.refusedAsBusy();
            route.run();
        }
    }

    /** Only a channel leads to Netty's loop, and only that can wait for a look at the sockets. */
    private FairQueue reads(Caller any) {
        if (reads == null) {
            reads = ConnectionAcceptor.turnsOn(
                    any.channel().eventLoop(),
                    turn -> context.runOnContext(_ -> turn.run()),
                    HttpsServer.MOST_WAITING_READS);
        }
        return reads;
    }
}
