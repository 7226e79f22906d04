package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StrayRevocationTest extends OnFourNodes {
    @Test
    void oneThatAFastClockDatedDoesNotUndoALaterOneThatWasConfirmed() throws Exception {
        Instruction first =
                new Instruction.Revoke("anna", SigningKey.generate(RANDOM).verifyingKey());
        Order stray = Order.sign(
                cluster,
                LocalRoster.EXCHANGE,
                Times.nowNs() + Duration.ofMinutes(1).toNanos(),
                new Order.After(nodes.getFirst().health().logHeight(), first));
        exchange.revoke("anna", SigningKey.generate(RANDOM).verifyingKey())
                .outcome()
                .join();

        assertThat(send(stray)).isEqualTo(new Outcome.Refused(Refusal.TOO_OLD, ""));
    }

    private static Outcome send(Order order) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            HttpRequest request = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.ORDERS))
                    .header("accept", Urls.WIRE_TYPE)
                    .header("content-type", Urls.WIRE_TYPE)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(order)))
                    .build();
            return Wire.decode(
                            OrderReply.class,
                            http.send(request, HttpResponse.BodyHandlers.ofByteArray())
                                    .body())
                    .outcome();
        }
    }
}
