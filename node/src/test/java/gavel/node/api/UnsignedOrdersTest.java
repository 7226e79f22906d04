package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnsignedOrdersTest extends OnFourNodes {
    @Test
    void oneTrueSignatureDoesNotVouchForAnother() throws Exception {
        Order forged = new Draft(
                        cluster.id(), 1, new Order.AtLeast(0, new Instruction.Suspend("anna", true)), List.of())
                .signedBy(LocalRoster.EXCHANGE)
                .with(List.of(new Draft.Approval(
                        SigningKey.generate(new Random(77)).verifyingKey(), LocalRoster.EXCHANGE.sign(Digest.ZERO))))
                .order();
        assertThat(post(Urls.CANCELLATIONS, Wire.encode(forged)).statusCode()).isEqualTo(400);
        assertThat(Wire.decode(
                                OrderReply.class,
                                post(Urls.ORDERS, Wire.encode(forged)).body())
                        .outcome())
                .isEqualTo(new Outcome.Refused(Refusal.BAD_SIGNATURE, ""));
    }

    /** Had it been decoded, it would have been refused as malformed. */
    @Test
    void aLongOrderIsNotDecodedUnlessTheExchangeSignedIt() throws Exception {
        byte[] rubbish = new byte[1 << 20];
        Arrays.fill(rubbish, (byte) 99);
        HttpResponse<byte[]> reply = post(Urls.ORDERS, rubbish);
        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(Wire.decode(OrderReply.class, reply.body()).outcome())
                .isEqualTo(new Outcome.Refused(Refusal.BAD_SIGNATURE, ""));
    }

    private HttpResponse<byte[]> post(String url, byte[] body) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            return http.send(
                    HttpRequest.newBuilder(PlainHttp.address(cluster, 1, url))
                            .header("Accept", Urls.WIRE_TYPE)
                            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
        }
    }
}
