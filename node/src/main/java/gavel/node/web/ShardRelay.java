package gavel.node.web;

import gavel.client.net.Addresses;
import gavel.node.port.Unread;
import gavel.protocol.Roster;
import gavel.protocol.api.Urls;
import gavel.protocol.file.PinnedTrust;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.TrustOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletionStage;

/**
 * Passes the board's two questions on to this validator's other shards, so that the page talks to one host. It reaches
 * no other address, and no other path.
 */
final class ShardRelay {
    private static final String ROUTE =
            "/board/shards/(?<shard>[0-9]{1,2})(?<path>" + Urls.STATUS + "|" + Urls.auction("[0-9a-f]{64}") + "/rows)";
    private static final int TIMEOUT_MS = 3_000;
    private static final int CONNECTIONS = 4;
    private static final int MOST_WAITING = 1_000;

    private record Relayed(int status, Buffer body) {}

    private final Roster.Member member;
    private final HttpClient client;
    private final Addresses addresses = new Addresses();

    ShardRelay(Vertx vertx, Roster.Member member) {
        this.member = member;
        this.client = vertx.createHttpClient(
                new HttpClientOptions()
                        .setSsl(true)
                        .setTrustOptions(TrustOptions.wrap(PinnedTrust.of(member)))
                        .setVerifyHost(false),
                new PoolOptions().setHttp1MaxSize(CONNECTIONS).setMaxWaitQueueSize(MOST_WAITING));
    }

    void mount(Router router) {
        router.getWithRegex(ROUTE).handler(this::relay);
    }

    private void relay(RoutingContext http) {
        int shard = Integer.parseInt(http.pathParam("shard"));
        if (shard >= member.endpoints().size()) {
            http.fail(404);
            return;
        }
        Roster.Endpoint endpoint = member.endpoints().get(shard);
        String query = http.request().query();
        RequestOptions request = new RequestOptions()
                .setMethod(HttpMethod.GET)
                .setHost(endpoint.urlHost())
                .setPort(endpoint.apiPort())
                // The first value of a name counts. A long poll would hold one of the few connections.
                .setURI(http.pathParam("path") + "?waitMs=0" + (query == null ? "" : "&" + query))
                .putHeader(HttpHeaders.ACCEPT, Urls.WIRE_TYPE)
                .setTimeout(TIMEOUT_MS);
        Context loop = http.vertx().getOrCreateContext();
        Future.fromCompletionStage(
                        addresses.connect(
                                endpoint.host(),
                                action -> loop.runOnContext(_ -> action.run()),
                                address -> ask(request, new InetSocketAddress(address, endpoint.apiPort())),
                                _ -> {}),
                        loop)
                .onSuccess(reply -> {
                    http.response().setStatusCode(reply.status()).putHeader(HttpHeaders.CONTENT_TYPE, Urls.WIRE_TYPE);
                    Unread.end(http, reply.body());
                })
                .onFailure(_ -> {
                    http.response().setStatusCode(502);
                    Unread.end(http);
                });
    }

    private CompletionStage<Relayed> ask(RequestOptions request, InetSocketAddress at) {
        return client.request(new RequestOptions(request).setServer(SocketAddress.inetSocketAddress(at)))
                .compose(sent ->
                        sent.send().compose(reply -> reply.body().map(body -> new Relayed(reply.statusCode(), body))))
                .toCompletionStage();
    }
}
