package gavel.node.port;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of the API's server. Bids, and all else that is posted, are routed as they arrive. Reads wait for
 * short turns between looks at the sockets, so a flood of them delays a bid by one turn.
 */
final class ServerLoop {
    /** What a request's stream, its reply and its place in the router hold beside the text of its headers. */
    private static final long REQUEST_BYTES = 4 << 10;

    /** The same for a header or a parameter. */
    private static final long FIELD_BYTES = 128;

    /** Netty keeps the bytes of an address or a header, and a string of them too. */
    private static final long TEXT_COPIES = 2;

    /** Vert.x also keeps the query apart, and decoded with up to two bytes for a character. */
    private static final long QUERY_COPIES = 3;

    private final Context context;
    private final Router router;
    private final ConnectionAcceptor acceptor;
    private final Quota unfinished;
    private final Quota heldBytes;
    private final Map<HttpConnection, Caller> callers = new HashMap<>();
    private final IdentityHashMap<HttpServerResponse, Charge> charges = new IdentityHashMap<>();
    private @Nullable FairQueue reads;

    ServerLoop(Context context, Router router, ConnectionAcceptor acceptor, Quota unfinished, Quota heldBytes) {
        this.context = context;
        this.router = router;
        this.acceptor = acceptor;
        this.unfinished = unfinished;
        this.heldBytes = heldBytes;
        context.put(ServerLoop.class, this);
    }

    /** Empty for a request to any other server. */
    static Optional<ServerLoop> of(RoutingContext http) {
        return Optional.ofNullable(http.vertx().getOrCreateContext().get(ServerLoop.class));
    }

    Optional<Caller> caller(HttpConnection connection) {
        return Optional.ofNullable(callers.get(connection));
    }

    Charge charge(HttpServerResponse response) {
        return charges.getOrDefault(response, Charge.OVER);
    }

    void holdUnread(HttpConnection connection, long bytes, Future<?> taken) {
        caller(connection).ifPresent(caller -> heldBytes.hold(caller, bytes, taken));
    }

    Runnable borrow(Caller caller, SharedBody body) {
        return body.lendTo(caller, heldBytes);
    }

    void admit(HttpConnection connection) {
        connection.exceptionHandler(_ -> {});
        acceptor.caller(connection).ifPresent(caller -> {
            callers.put(connection, caller);
            connection.closeHandler(_ -> {
                callers.remove(connection);
                heldBytes.forget(caller);
                unfinished.forget(caller);
            });
        });
    }

    void handle(HttpServerRequest request) {
        Caller caller = callers.get(request.connection());
        if (caller == null || !caller.isOpen()) {
            return;
        }
        Future<Void> arrived = request.isEnded() ? Future.succeededFuture() : request.end();
        unfinished.hold(caller, 1, arrived);
        Runnable route = beginCharge(caller, request, arrived).unlessOver(() -> {
            if (callers.containsKey(request.connection())) {
                router.handle(request);
            }
        });
        if (request.method().equals(HttpMethod.POST)) {
            route.run();
        } else if (!reads(caller).offer(caller, 1, route)) {
            caller.refusedAsBusy();
            route.run();
        }
    }

    private Charge beginCharge(Caller caller, HttpServerRequest request, Future<Void> arrived) {
        long bytes = headBytes(request);
        Charge charge = new Charge(heldBytes, caller, bytes);
        HttpServerResponse response = request.response();
        charges.put(response, charge);
        Handler<Void> end = _ -> {
            if (charges.remove(response) != null) {
                charge.end();
                // A request that is refused keeps its stream, until its client ends that.
                heldBytes.hold(caller, bytes, arrived);
            }
        };
        // Vert.x calls only the second if the client hangs up or resets the stream, and may call both otherwise.
        response.endHandler(end).closeHandler(end);
        return charge;
    }

    private static long headBytes(HttpServerRequest request) {
        String address = Objects.toString(request.uri(), "");
        long bytes = REQUEST_BYTES
                + TEXT_COPIES * address.length()
                + QUERY_COPIES * Objects.toString(request.query(), "").length()
                + FIELD_BYTES * Incoming.parametersIn(address);
        for (Map.Entry<String, String> header : request.headers()) {
            bytes += FIELD_BYTES
                    + TEXT_COPIES
                            * (header.getKey().length() + header.getValue().length());
        }
        return bytes;
    }

    /** Only a channel leads to Netty's loop, and only that can wait for a look at the sockets. */
    private FairQueue reads(Caller any) {
        if (reads == null) {
            reads = acceptor.turnsOn(
                    any.channel().eventLoop(),
                    turn -> context.runOnContext(_ -> turn.run()),
                    HttpsServer.MOST_WAITING_READS);
        }
        return reads;
    }
}
