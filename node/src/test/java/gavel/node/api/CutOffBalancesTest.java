package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Role;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(240)
class CutOffBalancesTest extends OnFourNodes {
    private static final SigningKey READER = SigningKey.generate(RANDOM);

    private String shown = "";

    @BeforeEach
    void revokeAKeyWhileTheFirstIsCutOff() throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            give(new Instruction.GrantKey("reader", READER.verifyingKey(), List.of(Role.READ)));
            LocalRoster.await("the key reads", () -> balances(http, READER).statusCode() == 200);
            cutOff.add(1);
            give(new Instruction.RevokeKey("reader"));
            LocalRoster.await("it has given a last answer", () -> {
                HttpResponse<String> reply = balances(http, READER);
                shown = reply.body();
                return reply.statusCode() == 200 || shown.contains("whether this key may still read");
            });
        }
    }

    @Test
    @ExpectedToFail(
            value = "it cannot tell this from an outage, in which the exchange must see the balances",
            withExceptions = AssertionError.class)
    void theRevokedKeyIsShownNoBalance() {
        assertThat(shown).doesNotContain("anna");
    }

    private static void give(Instruction instruction) {
        assertThat(exchange.order(instruction).join()).isEqualTo(new Outcome.Applied());
    }

    private static HttpResponse<String> balances(HttpClient http, SigningKey key) {
        return PlainHttp.get(http, cluster, key, Urls.ACCOUNTS);
    }
}
