package gavel.node.watch;

import gavel.core.Peer;
import gavel.node.host.ProcessHost;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.file.Json;
import gavel.protocol.file.PinnedTrust;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** What one process's API said when it was asked after its health. */
public sealed interface Probe {
    Duration TIMEOUT = Duration.ofSeconds(5);
    int MAX_REPLY_BYTES = 64 << 10;
    int CLOCK_SAMPLES = 5;

    int validator();

    /** A process that answered, and how far its clock is ahead of this machine's. */
    record Answered(int validator, Health health, Duration ahead) implements Probe {}

    record Silent(int validator, String problem) implements Probe {}

    /** Asks every process of a shard at once. Validator 1 is first. */
    static List<Probe> shard(Cluster cluster, int shard) {
        List<CompletableFuture<Probe>> asked = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> CompletableFuture.supplyAsync(
                                () -> ask(cluster, validator, shard), Thread::startVirtualThread)
                        .completeOnTimeout(
                                new Silent(validator, "it is too slow"), 2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .toList();
        return asked.stream().map(CompletableFuture::join).toList();
    }

    static Probe ask(Cluster cluster, int validator, int shard) {
        Roster.Member member = cluster.roster().member(validator);
        Roster.Endpoint endpoint = member.endpoints().get(shard);
        String address = endpoint.host() + ":" + endpoint.apiPort();
        try {
            SSLSocketFactory sockets = sockets(member);
            Health health = get(sockets, endpoint, "/health", Health.class);
            if (!health.cluster().equals(cluster.id()) || health.shard() != shard) {
                return new Silent(validator, address + " is in another cluster or shard");
            }
            // The quickest round trip leaves the least doubt about when the peer read its clock.
            long quickestNs = Long.MAX_VALUE;
            long aheadNs = 0;
            for (int sample = 0; sample < CLOCK_SAMPLES; sample++) {
                long sentNs = ProcessHost.systemWallNs();
                long clockNs = get(sockets, endpoint, Urls.STATUS, Status.class).clockNs();
                long tookNs = ProcessHost.systemWallNs() - sentNs;
                if (tookNs < quickestNs) {
                    quickestNs = tookNs;
                    aheadNs = clockNs - (sentNs + tookNs / 2);
                }
            }
            return new Answered(validator, health, Duration.ofNanos(aheadNs));
        } catch (MalformedException e) {
            return new Silent(validator, address + " gave an answer that this release cannot read");
        } catch (IOException | GeneralSecurityException | URISyntaxException e) {
            return new Silent(validator, address + ": " + e.getMessage());
        }
    }

    /** Whether the process says that its warm-up is under way. A silent one does not. */
    static boolean isWarming(Cluster cluster, Peer peer) {
        Roster.Member member = cluster.roster().member(peer.validator());
        try {
            var connection = request(sockets(member), member.endpoints().get(peer.shard()), "/health/warm");
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE;
            } finally {
                connection.disconnect();
            }
        } catch (IOException | GeneralSecurityException | URISyntaxException _) {
            return false;
        }
    }

    private static SSLSocketFactory sockets(Roster.Member member) throws GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(member)}, null);
        return tls.getSocketFactory();
    }

    private static <T> T get(SSLSocketFactory sockets, Roster.Endpoint endpoint, String path, Class<T> type)
            throws IOException, URISyntaxException {
        try (InputStream body = request(sockets, endpoint, path).getInputStream()) {
            return Json.decode(type, body.readNBytes(MAX_REPLY_BYTES));
        }
    }

    private static HttpsURLConnection request(SSLSocketFactory sockets, Roster.Endpoint endpoint, String path)
            throws IOException, URISyntaxException {
        var connection =
                (HttpsURLConnection) new URI("https", null, endpoint.host(), endpoint.apiPort(), path, null, null)
                        .toURL()
                        .openConnection();
        connection.setSSLSocketFactory(sockets);
        connection.setHostnameVerifier((_, _) -> true); // The pin has already said who it is.
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) TIMEOUT.toMillis());
        connection.setReadTimeout((int) TIMEOUT.toMillis());
        return connection;
    }
}
