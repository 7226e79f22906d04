package gavel.node.api;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.Urls;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class AccountProofTest extends OnFourNodes {
    @Test
    void aProofIsGoodOnlyOnItsConnectionAtItsValidatorWithAnEnrolledKey() throws Exception {
        try (HttpClient own = connection();
                HttpClient other = connection()) {
            AccountProof.Challenge challenge = Wire.decode(
                    AccountProof.Challenge.class,
                    own.send(request().header("accept", Urls.WIRE_TYPE).build(), BodyHandlers.ofByteArray())
                            .body());
            AccountProof good = AccountProof.sign(cluster, 1, challenge, "anna", ANNA);
            SigningKey stranger = SigningKey.generate(new SecureRandom());

            assertThat(post(other, good)).isEqualTo(403);
            assertThat(post(own, AccountProof.sign(cluster, 2, challenge, "anna", ANNA)))
                    .isEqualTo(403);
            assertThat(post(own, AccountProof.sign(cluster, 1, challenge, "anna", stranger)))
                    .isEqualTo(403);
            assertThat(post(own, AccountProof.sign(cluster, 1, challenge, "nobody", stranger)))
                    .isEqualTo(403);
            assertThat(post(own, good)).isEqualTo(204);
        }
    }

    @Test
    void theLibraryProvesItsOpenConnectionsAndItsLaterOnes() throws Exception {
        await("no connection is known", () -> known() == 0);
        try (Client early = network.client(cluster.size());
                Client late = network.client(cluster.size())) {
            early.connect(0).join();
            early.identify("anna", ANNA);
            late.identify("anna", ANNA);
            late.connect(0).join();
            await("all are known", () -> known() == 2 * cluster.size());
        }
    }

    private static int known() {
        return nodes.stream().mapToInt(node -> node.server().knownConnections()).sum();
    }

    private static HttpClient connection() throws Exception {
        return HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
    }

    private static HttpRequest.Builder request() {
        return HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.CONNECTION));
    }

    private static int post(HttpClient connection, AccountProof proof) throws Exception {
        var body = HttpRequest.BodyPublishers.ofByteArray(Wire.encode(proof));
        return connection
                .send(request().POST(body).build(), BodyHandlers.discarding())
                .statusCode();
    }
}
