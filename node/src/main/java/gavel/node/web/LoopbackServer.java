package gavel.node.web;

import gavel.node.port.ListeningTransport;
import gavel.protocol.file.Json;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Serves a page to browsers on this machine alone, and answers no other page. */
public final class LoopbackServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final ListeningTransport transport = new ListeningTransport();
    private final Vertx vertx = transport.vertx(new VertxOptions().setEventLoopPoolSize(1));

    /**
     * Returns the page's address.
     *
     * @param port 0 for any free one
     */
    public String listen(int port, Consumer<Router> routes) throws IOException {
        if (port < 0 || port > 65_535) {
            throw new IllegalArgumentException("a port is from 1 to 65535, not " + port);
        }
        Router router = Router.router(vertx);
        router.route().handler(LoopbackServer::requireOwnOrigin);
        routes.accept(router);
        try {
            int opened = vertx.createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
                    .requestHandler(router)
                    .listen(port, HOST)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .actualPort();
            transport.accept();
            return origin(opened) + "/";
        } catch (CompletionException e) {
            throw new IOException("cannot listen on port " + port + ": " + e.getCause(), e);
        }
    }

    /** Replies with an error, in the form in which the pages read one. */
    public static void fail(RoutingContext http, int status, String detail) {
        http.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .putHeader("x-content-type-options", "nosniff")
                .end(Buffer.buffer(Json.encode(Map.of("detail", detail))));
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    /** Stops a page that has pointed its own DNS name at this machine, and any request that another page makes. */
    private static void requireOwnOrigin(RoutingContext http) {
        HttpServerRequest request = http.request();
        int port = request.localAddress().port();
        HostAndPort host = request.authority();
        String origin = request.getHeader(HttpHeaders.ORIGIN);
        boolean ownHost = host != null && host.host().equals(HOST) && host.port() == port;
        if (ownHost && (origin == null || origin.equals(origin(port)))) {
            http.next();
        } else {
            fail(http, 403, "This server answers only its own page, at " + origin(port));
        }
    }

    private static String origin(int port) {
        return "http://" + HOST + ":" + port;
    }
}
