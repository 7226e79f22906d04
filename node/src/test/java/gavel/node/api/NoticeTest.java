package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The notice, as plain HTTP shows it. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NoticeTest extends OnFourNodes {
    private static Digest auction;

    @BeforeAll
    static void listAnAuction() {
        Listing listing =
                new Listing("day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
        auction = listing.id(cluster);
        exchange.list(listing, List.of(new Money(100))).join();
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void onlyARequestThatAsksGetsItsHeadAheadOfTheReceipt(HttpClient.Version version) throws Exception {
        try (HttpClient http = HttpClient.newBuilder()
                .version(version)
                .sslContext(PlainHttp.tls(cluster))
                .build()) {
            HttpResponse<byte[]> plain = acknowledged(http, request -> request);
            HttpResponse<byte[]> asking = acknowledged(http, request -> request.header(Urls.NOTICE_HEADER, "1"));

            assertThat(plain.headers().firstValue(Urls.NOTICE_HEADER)).isEmpty();
            assertThat(plain.headers().firstValue("content-length")).isPresent();
            assertThat(asking.version()).isEqualTo(version);
            assertThat(asking.headers().firstValue(Urls.NOTICE_HEADER)).contains("1");
            assertThat(asking.headers().firstValue("content-type")).contains(Urls.WIRE_TYPE);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void aLongPollThatAsksForOneStillEndsWithItsOwnStatus(HttpClient.Version version) throws Exception {
        try (HttpClient http = HttpClient.newBuilder()
                .version(version)
                .sslContext(PlainHttp.tls(cluster))
                .build()) {
            var _ = acknowledged(http, request -> request);
            assertThat(poll(http, Digest.ZERO)).isEqualTo(404);
            assertThat(poll(http, auction)).isEqualTo(204);
        }
    }

    private static int poll(HttpClient http, Digest id) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.result(id) + "?waitMs=1"))
                .header(Urls.NOTICE_HEADER, "1")
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    /** Sends new bids until one gets a receipt, since the listing may not have reached this validator yet. */
    private static HttpResponse<byte[]> acknowledged(HttpClient http, UnaryOperator<HttpRequest.Builder> headers)
            throws Exception {
        Sealer.Value draft = Sealer.Value.onNewLine(
                new Sealer.Bidder(ANNA, 0), 0, Revision.EARLIEST, new Money(5), Money.ZERO, RANDOM);
        while (true) {
            Entries bid = new Sealer(cluster, auction).seal(List.of(draft), RANDOM);
            HttpRequest.Builder request = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.entries(auction)))
                    .header("accept", Urls.WIRE_TYPE)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(bid.bytes()));
            HttpResponse<byte[]> reply =
                    http.send(headers.apply(request).build(), HttpResponse.BodyHandlers.ofByteArray());
            if (Wire.decode(Answers.class, reply.body()).answers().getFirst() instanceof Answers.Acknowledged) {
                return reply;
            }
        }
    }
}
