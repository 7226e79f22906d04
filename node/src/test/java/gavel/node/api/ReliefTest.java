package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the port of a process does while its peers say that it holds them up. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReliefTest {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final AtomicBoolean isNamed = new AtomicBoolean();

    @Test
    void itTurnsBidsAndTheCrowdsReadsAwayUntilTheyStop(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 3, 2, 1);
        Cluster cluster = roster.holdCeremony();
        var draft = Sealer.Value.onNewLine(
                new Sealer.Bidder(SigningKey.generate(RANDOM), 0),
                0,
                Revision.EARLIEST,
                new Money(5),
                Money.ZERO,
                RANDOM);
        HttpRequest bid = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.entries(Digest.ZERO)))
                .header("accept", Urls.WIRE_TYPE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(new Sealer(cluster, Digest.ZERO)
                        .seal(List.of(draft), RANDOM)
                        .bytes()))
                .build();
        HttpRequest read = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.listing(Digest.ZERO)))
                .build();
        HttpRequest ofAQuorum = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.AUCTIONS))
                .build();
        try (Node _ = Node.start(roster.config(1));
                Node _ = Node.start(roster.config(2), this::naming, (_, _) -> true);
                Node _ = Node.start(roster.config(3), this::naming, (_, _) -> true);
                HttpClient http = HttpClient.newBuilder()
                        .sslContext(PlainHttp.tls(cluster))
                        .build()) {
            LocalRoster.await("it serves reads", () -> send(http, read).statusCode() == 404);
            LocalRoster.await("it judges bids", () -> refusal(send(http, bid)) == Reason.UNKNOWN_AUCTION);

            isNamed.set(true);
            LocalRoster.await("it turns reads away", () -> send(http, read).statusCode() == 503);
            LocalRoster.await("it turns bids away", () -> refusal(send(http, bid)) == Reason.BUSY);
            assertThat(send(http, ofAQuorum).body()).asString().doesNotContain("waiting for its votes");

            isNamed.set(false);
            LocalRoster.await("it serves reads again", () -> send(http, read).statusCode() == 404);
            LocalRoster.await("it judges bids again", () -> refusal(send(http, bid)) == Reason.UNKNOWN_AUCTION);
        }
    }

    private Host naming(Host host) {
        host.after(Duration.ofMillis(30), () -> {
            if (isNamed.get()) {
                host.send(List.of(new Peer(1, 0)), new Message.Lagging());
            }
            var _ = naming(host);
        });
        return host;
    }

    private static HttpResponse<byte[]> send(HttpClient http, HttpRequest request) {
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }

    private static Reason refusal(HttpResponse<byte[]> reply) {
        return ((Answers.Refused)
                        Wire.decode(Answers.class, reply.body()).answers().getFirst())
                .reason();
    }
}
