package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.LocalRoster;
import gavel.protocol.api.Urls;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CutOffExportTest extends OnFourNodes {
    private static final String FIRST_BLOCK = Urls.BLOCKS + "?from=1&to=1";

    /** It would see the same if the others had revoked the key meanwhile. */
    @Test
    void aValidatorThatHearsNoQuorumHonoursNoPassForAnExport() throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            awaitSuccess(http, FIRST_BLOCK);
            while (nodes.size() > 1) {
                nodes.removeLast().close();
            }
            // The balances come once it knows that it has no quorum.
            awaitSuccess(http, Urls.ACCOUNTS);

            for (String url : List.of(FIRST_BLOCK, Urls.checkpoint(1), Urls.snapshotPage(1, 0))) {
                assertThat(PlainHttp.get(http, cluster, LocalRoster.EXCHANGE, url)
                                .body())
                        .as(url)
                        .contains("whether this key may still read");
            }
            assertThat(PlainHttp.get(http, cluster, LocalRoster.EXCHANGE, Urls.CANCELLATIONS)
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    private static void awaitSuccess(HttpClient http, String url) throws InterruptedException {
        LocalRoster.await(
                url + " is served",
                () -> PlainHttp.get(http, cluster, LocalRoster.EXCHANGE, url).statusCode() == 200);
    }
}
