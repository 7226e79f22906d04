package gavel.node.warm;

import gavel.core.host.Peer;
import gavel.node.net.HttpDialer;
import gavel.protocol.Cluster;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The practice's traders who speak HTTP, as browsers and older libraries do. */
final class HttpTraders implements AutoCloseable {
    private final HttpDialer dialer;
    private final List<Future<HttpClientConnection>> connections;

    HttpTraders(Cluster cluster) {
        this.dialer = new HttpDialer(cluster.roster(), 1);
        this.connections = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> dialer.dial(new Peer(validator, 0)))
                .toList();
    }

    CompletableFuture<Answers> post(int validator, Digest auction, Entries entries) {
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setURI(Urls.entries(auction))
                .putHeader(HttpHeaders.ACCEPT, Urls.WIRE_TYPE);
        return connections
                .get(validator - 1)
                .compose(connection -> connection.request(options))
                .compose(request -> request.exceptionHandler(_ -> {})
                        .send(Buffer.buffer(entries.bytes()))
                        .compose(HttpClientResponse::body))
                .map(body -> Wire.decode(Answers.class, body.getBytes()))
                .toCompletionStage()
                .toCompletableFuture();
    }

    @Override
    public void close() {
        dialer.close();
    }
}
