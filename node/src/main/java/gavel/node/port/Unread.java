package gavel.node.port;

import io.netty.buffer.Unpooled;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.ext.web.RoutingContext;
import java.util.Optional;
import java.util.function.Function;

/** Every reply ends here, and counts against its server's budget until the socket has taken it. */
public final class Unread {
    private Unread() {}

    /** Unlike {@link Buffer#buffer(byte[])}, it makes no copy. */
    static Buffer wrap(byte[] bytes) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
    }

    /** Call it on the request's event loop. */
    public static void end(RoutingContext http, Buffer body) {
        end(http, body.length(), response -> response.end(body));
    }

    /** The same with no body. */
    public static void end(RoutingContext http) {
        end(http, 0, HttpServerResponse::end);
    }

    /** The same for a body that is kept anyway, however many replies wait with it. */
    public static Future<Void> endShared(RoutingContext http, Buffer body) {
        return end(http, 0, response -> response.end(body));
    }

    private static Future<Void> end(RoutingContext http, int ownBytes, Function<HttpServerResponse, Future<Void>> end) {
        // The desk serves its page on the loopback alone, and has no budget.
        Optional<ServerLoop> server = ServerLoop.of(http);
        // The reply's stream keeps its request.
        long bytes = ownBytes
                + server.map(loop -> loop.charge(http.response()).bytes()).orElse(0L);
        Future<Void> taken = end.apply(http.response());
        server.ifPresent(loop -> loop.holdUnread(http.request().connection(), bytes, taken));
        return taken;
    }
}
