package gavel.node.api;

import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Pass;
import gavel.protocol.file.PinnedTrust;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** What a test needs to reach a validator's first shard without the client library. */
final class PlainHttp {
    private PlainHttp() {}

    static SSLContext tls(Cluster cluster) throws GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {PinnedTrust.of(cluster.roster())}, null);
        return tls;
    }

    static URI address(Cluster cluster, int validator, String url) {
        return URI.create("https://127.0.0.1:"
                + cluster.roster().member(validator).endpoints().getFirst().apiPort() + url);
    }

    /** Asks the first validator, with this key's pass. */
    static HttpResponse<String> get(HttpClient http, Cluster cluster, SigningKey key, String url) {
        HttpRequest request = HttpRequest.newBuilder(address(cluster, 1, url))
                .header("authorization", Pass.sign(cluster, key, Times.nowNs()).header())
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
}
