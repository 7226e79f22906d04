package gavel.cli;

import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import gavel.protocol.file.PinnedTrust;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A validator counts another's bids a moment after their receipts, and until then takes a bid that they leave no funds for. */
final class CountedDeposits {
    private CountedDeposits() {}

    /** Returns once every validator has counted every entry that has a receipt. */
    static void await(Cluster cluster, String account, SigningKey key) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {PinnedTrust.of(cluster.roster())}, null);
        try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            for (Roster.Member member : cluster.roster().members()) {
                String address =
                        "https://127.0.0.1:" + member.endpoints().getFirst().apiPort();
                HttpRequest request = HttpRequest.newBuilder(URI.create(address + Urls.account(account) + "?counted=1"))
                        .header(
                                "Authorization",
                                Pass.sign(cluster, key, Times.nowNs()).header())
                        .build();
                var _ = Market.onceCurrent(
                        () -> http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                                .join(),
                        reply -> reply.statusCode() != 200);
            }
        }
    }
}
