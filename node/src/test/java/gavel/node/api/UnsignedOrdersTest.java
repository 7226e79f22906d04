package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnsignedOrdersTest extends OnFourNodes {
    /** Had it been decoded, it would have been refused as malformed. */
    @Test
    void aLongOrderIsNotDecodedUnlessTheExchangeSignedIt() throws Exception {
        byte[] rubbish = new byte[1 << 20];
        Arrays.fill(rubbish, (byte) 99);
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            HttpResponse<byte[]> reply = http.send(
                    HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.ORDERS))
                            .header("Accept", Urls.WIRE_TYPE)
                            .POST(HttpRequest.BodyPublishers.ofByteArray(rubbish))
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            assertThat(reply.statusCode()).isEqualTo(200);
            assertThat(Wire.decode(OrderReply.class, reply.body()).outcome())
                    .isEqualTo(new Outcome.Refused(Refusal.BAD_SIGNATURE, ""));
        }
    }
}
