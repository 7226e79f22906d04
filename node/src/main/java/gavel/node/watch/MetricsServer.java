package gavel.node.watch;

import gavel.node.port.ListeningTransport;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.net.SocketAddress;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** The metrics' own port, in plain HTTP. They show when bids arrive and how many, so the API's port has none. */
public final class MetricsServer implements AutoCloseable {
    private final ListeningTransport transport = new ListeningTransport();
    private final Vertx vertx = transport.vertx(new VertxOptions().setEventLoopPoolSize(1));
    private final int port;

    public MetricsServer(Metrics metrics, SocketAddress address) throws IOException {
        Router router = Router.router(vertx);
        metrics.mount(router);
        try {
            port = vertx.createHttpServer()
                    .requestHandler(router)
                    .listen(address)
                    .map(HttpServer::actualPort)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            transport.accept();
        } catch (CompletionException e) {
            close();
            throw new IOException(
                    "cannot serve metrics on %s:%d (%s). Name another address as \"metrics\" in the config file"
                            .formatted(address.host(), address.port(), e.getCause()),
                    e);
        }
    }

    public int port() {
        return port;
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
