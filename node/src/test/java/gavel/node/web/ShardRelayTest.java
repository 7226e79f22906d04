package gavel.node.web;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.node.port.HttpsServer;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.file.PinnedTrust;
import gavel.wire.Wire;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ShardRelayTest {
    @Test
    void aLongPollHoldsNoConnectionAndAnotherValidatorTellsOfAShardWhereThisOneIsDown(@TempDir Path folder)
            throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 3, 2, 3);
        Cluster cluster = roster.holdCeremony();
        Site first = roster.site(new Peer(1, 0));
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(first.roster())}, null);
        try (HttpsServer board = new HttpsServer(first);
                HttpsServer other = new HttpsServer(roster.site(new Peer(1, 1)));
                HttpsServer stranger = new HttpsServer(roster.site(new Peer(3, 2)));
                HttpClient browser = HttpClient.newBuilder().sslContext(tls).build()) {
            board.listen(
                    router -> new ShardRelay(Vertx.currentContext().owner(), cluster, 1, new Moves(cluster))
                            .mount(router),
                    _ -> {});
            other.listen(
                    router -> router.route()
                            .handler(http -> http.end(http.request().getParam("waitMs") + " ms for lot "
                                    + http.request().getParam("lot"))),
                    _ -> {});
            URI rows = URI.create(first.endpoint(first.self()).apiUrl() + "/board/shards/1"
                    + Urls.auction("0".repeat(64)) + "/rows?lot=7&waitMs=9000");
            assertThat(browser.send(HttpRequest.newBuilder(rows).build(), HttpResponse.BodyHandlers.ofString())
                            .body())
                    .isEqualTo("0 ms for lot 7");

            byte[] status = Wire.encode(new Status(cluster.id(), 3, 2, 0, false, List.of(3), 0, 0));
            stranger.listen(router -> router.route().handler(http -> http.end(Buffer.buffer(status))), _ -> {});
            HttpRequest third = HttpRequest.newBuilder(rows.resolve("/board/shards/2" + Urls.STATUS))
                    .build();
            List<HttpResponse<byte[]>> replies = new ArrayList<>();
            while (replies.size() < 4) {
                replies.add(browser.send(third, HttpResponse.BodyHandlers.ofByteArray()));
            }
            assertThat(replies).extracting(HttpResponse::statusCode).containsExactly(502, 502, 200, 200);
            assertThat(replies.getLast().body()).isEqualTo(status);
        }
    }
}
