package gavel.node.web;

import gavel.client.net.Addresses;
import gavel.node.port.Unread;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.Roster;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.file.PinnedTrust;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/**
 * Passes the board's two questions on to this validator's other shards, so that the page talks to one host. Where its
 * own process is down, another validator's gives the status, which names who is missing. It reaches no other path.
 */
final class ShardRelay {
    private static final String ROUTE =
            "/board/shards/(?<shard>[0-9]{1,2})(?<path>" + Urls.STATUS + "|" + Urls.auction("[0-9a-f]{64}") + "/rows)";
    private static final int TIMEOUT_MS = 3_000;
    private static final int CONNECTIONS = 4;
    private static final int MOST_WAITING = 1_000;

    private record Relayed(int status, Buffer body) {}

    private final Vertx vertx;
    private final Cluster cluster;
    private final int validator;
    private final Moves moves;
    private final Map<Integer, HttpClient> clients = new HashMap<>();
    private final Addresses addresses = new Addresses();

    /** By shard, the validator that is asked for its status. It is this one, until its process there fails to answer. */
    private final int[] informants;

    ShardRelay(Vertx vertx, Cluster cluster, int validator, Moves moves) {
        this.vertx = vertx;
        this.cluster = cluster;
        this.validator = validator;
        this.moves = moves;
        this.informants = new int[Roster.MAX_SHARDS];
        Arrays.fill(informants, validator);
    }

    void mount(Router router) {
        router.getWithRegex(ROUTE).handler(this::relay);
    }

    private void relay(RoutingContext http) {
        int shard = Integer.parseInt(http.pathParam("shard"));
        if (shard >= moves.cluster().roster().addressedShards()) {
            http.fail(404);
            return;
        }
        boolean isStatus = Urls.STATUS.equals(http.pathParam("path"));
        int asked = isStatus ? informants[shard] : validator;
        Roster.Endpoint endpoint = moves.endpoint(asked, shard);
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
                                address -> ask(asked, request, new InetSocketAddress(address, endpoint.apiPort())),
                                _ -> {}),
                        loop)
                .onSuccess(reply -> {
                    if (asked != validator) {
                        returnIfBack(shard, reply);
                    }
                    http.response().setStatusCode(reply.status()).putHeader(HttpHeaders.CONTENT_TYPE, Urls.WIRE_TYPE);
                    Unread.end(http, reply.body());
                })
                .onFailure(_ -> {
                    if (isStatus && informants[shard] == asked) {
                        informants[shard] = asked % cluster.size() + 1;
                    }
                    http.response().setStatusCode(502);
                    Unread.end(http);
                });
    }

    private void returnIfBack(int shard, Relayed reply) {
        try {
            if (Wire.decode(Status.class, reply.body().getBytes()).voting().contains(validator)) {
                informants[shard] = validator;
            }
        } catch (MalformedException _) {
            informants[shard] = informants[shard] % cluster.size() + 1;
        }
    }

    private CompletionStage<Relayed> ask(int asked, RequestOptions request, InetSocketAddress at) {
        HttpClient client = clients.computeIfAbsent(
                asked,
                _ -> vertx.createHttpClient(
                        new HttpClientOptions()
                                .setSsl(true)
                                .setTrustOptions(TrustOptions.wrap(
                                        PinnedTrust.of(cluster.roster().member(asked))))
                                .setVerifyHost(false),
                        new PoolOptions().setHttp1MaxSize(CONNECTIONS).setMaxWaitQueueSize(MOST_WAITING)));
        return client.request(new RequestOptions(request).setServer(SocketAddress.inetSocketAddress(at)))
                .compose(sent ->
                        sent.send().compose(reply -> reply.body().map(body -> new Relayed(reply.statusCode(), body))))
                .toCompletionStage();
    }
}
