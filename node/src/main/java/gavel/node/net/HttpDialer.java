package gavel.node.net;

import gavel.core.host.Peer;
import gavel.protocol.Roster;
import gavel.protocol.file.PinnedTrust;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.TrustOptions;

/** Opens HTTP/2 connections to pinned validators, on event loops of its own. The warm-up and rehearsals play other clients with it. */
public final class HttpDialer implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 5_000;
    private static final int WINDOW_BYTES = 4 << 20;

    private final Roster roster;
    private final Vertx vertx;
    private final HttpClientAgent agent;

    public HttpDialer(Roster roster, int threads) {
        this.vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(threads)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        this.roster = roster;
        HttpClientOptions options = new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setSsl(true)
                .setUseAlpn(true)
                .setTrustOptions(TrustOptions.wrap(PinnedTrust.of(roster)))
                .setVerifyHost(false)
                .setConnectTimeout(CONNECT_TIMEOUT_MS)
                .setInitialSettings(new Http2Settings().setInitialWindowSize(WINDOW_BYTES));
        this.agent = vertx.createHttpClient(
                OpenSSLEngineOptions.isAvailable() ? options.setSslEngineOptions(new OpenSSLEngineOptions()) : options);
    }

    /** One of the event loops, in turn. */
    public Context nextLoop() {
        Promise<Context> loop = Promise.promise();
        return vertx.deployVerticle(context -> {
                    loop.complete(context);
                    return loop.future();
                })
                .compose(_ -> loop.future())
                .await();
    }

    /** Call it on the loop that is to own the connection. */
    public Future<HttpClientConnection> dial(Peer peer) {
        Roster.Endpoint endpoint = roster.member(peer.validator()).endpoints().get(peer.shard());
        try {
            return agent.connect(
                            new HttpConnectOptions().setHost(endpoint.host()).setPort(endpoint.apiPort()))
                    .onSuccess(
                            connection -> connection.exceptionHandler(_ -> {}).setWindowSize(WINDOW_BYTES));
        } catch (IllegalStateException closing) {
            // Closing ends each connection, and its owner then tries to replace it.
            return Future.failedFuture(closing);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
