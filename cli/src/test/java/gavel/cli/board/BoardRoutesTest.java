package gavel.cli.board;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Shifts;
import gavel.client.Client;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.node.net.SocketWatcher;
import gavel.node.port.Incoming;
import gavel.node.web.LoopbackServer;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Stage;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A reader's own board, when the first validator to be asked each question lies. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoardRoutesTest {
    private static final long HOUR_NS = Duration.ofHours(1).toNanos();

    private final Listing day = new Listing("day", Times.nowNs() + HOUR_NS, List.of(Listing.Lot.named("north")));
    private final Set<String> liedAbout = ConcurrentHashMap.newKeySet();
    private volatile Optional<Digest> listed = Optional.empty();

    @Test
    void theBoardDoesNotShowAStageATimeOrAListingThatOnlyOneValidatorClaims(@TempDir Path folder) throws Exception {
        try (var cluster = new EmbeddedCluster(folder, 4, 3, UnaryOperator.identity(), SocketWatcher.NONE, this::lets);
                Network network = new Network(cluster.folder().cluster());
                LoopbackServer server = new LoopbackServer();
                HttpClient http = HttpClient.newHttpClient()) {
            Client client = network.client();
            client.exchange(cluster.folder().exchange())
                    .list(day, List.of(Money.ZERO))
                    .join();
            Digest auction = day.id(client.cluster());
            listed = Optional.of(auction);
            Shifts<Client> shifts = new Shifts<>();
            shifts.begin(network.client());
            URI board = URI.create(server.listen(0, new BoardRoutes(shifts)::mount));

            assertThat(read(http, board.resolve(Urls.AUCTIONS), Replies.Auctions.class)
                            .auctions())
                    .map(AuctionInfo::stage)
                    .containsExactly(Stage.OPEN);
            assertThat(read(http, board.resolve(Urls.listing(auction)), Listing.class))
                    .isEqualTo(day);
            Status status = read(http, board.resolve(Urls.STATUS), Status.class);
            assertThat(status.clockNs()).isLessThan(day.closeNs());
            assertThat(status.logHeight()).isLessThan(Long.MAX_VALUE);
            assertThat(liedAbout).hasSize(3);

            assertThat(get(http, board.resolve(Urls.result(auction))).statusCode())
                    .isEqualTo(204);
            assertThat(get(http, board.resolve(Urls.auction("day") + "/listing"))
                            .statusCode())
                    .isEqualTo(400);
        }
    }

    private boolean lets(int validator, Incoming request) {
        String path = request.address().replaceFirst("[?].*", "");
        if (path.equals(Urls.ROLL)) {
            // Only without an extract does the board go by validators' words.
            request.markWithoutQuorum();
            request.fail(503, "no quorum has signed its roll", new byte[0]);
            return false;
        }
        Optional<Object> lie = listed.flatMap(auction -> lie(validator, auction, path));
        // Whoever lies about the time goes on doing so, since the board asks for it more than once.
        // Validators are asked at once, so the test for being the first and the mark of it must be one step.
        if (lie.isEmpty() || !(path.equals(Urls.STATUS) ? validator == 1 : liedAbout.add(path))) {
            return true;
        }
        liedAbout.add(path);
        request.reply(Wire.encode(lie.get()));
        return false;
    }

    private Optional<Object> lie(int validator, Digest auction, String path) {
        if (path.equals(Urls.AUCTIONS)) {
            AuctionInfo info = new AuctionInfo(auction, "day", day.closeNs(), 1, Stage.CANCELLED, Optional.of("A lie"));
            return Optional.of(new Replies.Auctions(List.of(info), Optional.empty()));
        }
        if (path.equals(Urls.STATUS)) {
            return Optional.of(
                    new Status(Digest.ZERO, validator, 0, day.closeNs() + HOUR_NS, true, List.of(), 0, Long.MAX_VALUE));
        }
        return path.equals(Urls.listing(auction))
                ? Optional.of(new Listing("day", day.closeNs() + HOUR_NS, day.lots()))
                : Optional.empty();
    }

    private static <T> T read(HttpClient http, URI address, Class<T> type) throws Exception {
        return Wire.decode(type, get(http, address).body());
    }

    private static HttpResponse<byte[]> get(HttpClient http, URI address) throws Exception {
        return http.send(HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofByteArray());
    }
}
