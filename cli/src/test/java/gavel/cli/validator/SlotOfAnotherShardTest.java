package gavel.cli.validator;

import static gavel.cli.validator.MidAuctionUpgradeTest.CONFIGS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.protocol.Cluster;
import gavel.protocol.api.Urls;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.PinnedTrust;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Summary;
import gavel.rehearsal.cluster.Folders;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlotOfAnotherShardTest {
    /** Asks the first validator's process in one shard. */
    private record Asker(HttpClient http, Cluster cluster, Digest auction, int shard) {
        String fate(Digest slot, String query) throws IOException, InterruptedException {
            URI url = URI.create(
                    cluster.roster().member(1).endpoints().get(shard).apiUrl() + Urls.fates(auction) + query);
            HttpResponse<String> reply = http.send(
                    HttpRequest.newBuilder(url)
                            .header("Content-Type", Urls.WIRE_TYPE)
                            .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(slot)))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            return reply.statusCode() + " " + reply.body();
        }
    }

    @Test
    void noShardCallsARevealedSlotExcluded(@TempDir Path folder) throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("2.0.0").resolve(MidAuctionUpgradeTest.FOLDER), folder);
        MidAuctionUpgradeTest.move(folder);
        Cluster cluster = ClusterFile.read(folder.resolve("1/validator-1/cluster.json"));
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(cluster.roster())}, null);
        try (Administrator admin = new Administrator(folder);
                Network network = new Network(cluster);
                HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            admin.start(CONFIGS);
            Reader reader = network.client().reader();
            Digest auction = Futures.await(reader.auction("settled")).id();
            RevealedRow row = Futures.await(reader.lot(auction, 0).thenCompose(reader::rows))
                    .getFirst();
            int home = row.rank().shard();
            Asker other = new Asker(http, cluster, auction, 1 - home);

            String asked = decided(other, row.slot());
            assertThat(asked).startsWith("421").contains("shard " + home);
            assertThat(other.fate(row.slot(), "?shard=" + home)).startsWith("421");
            assertThat(decided(other, Digest.ZERO)).startsWith("200").contains("excluded");
            Summary summary = Futures.await(reader.lot(auction, 0)).summary();
            assertThat(Futures.await(reader.fates(summary, other.shard(), List.of(Digest.ZERO, row.slot()))))
                    .extracting(Fate::rank)
                    .containsExactly(Optional.empty(), Optional.of(row.rank()));

            admin.stop(CONFIGS[home]);
            assertThat(other.fate(row.slot(), "")).startsWith("503");
            assertThat(other.fate(Digest.ZERO, "?shard=" + other.shard()))
                    .startsWith("200")
                    .contains("excluded");
        }
    }

    /** A slow machine may not hear the other shard in time. */
    private static String decided(Asker asker, Digest slot) throws IOException, InterruptedException {
        String answer;
        do {
            answer = asker.fate(slot, "");
        } while (answer.startsWith("503"));
        return answer;
    }
}
