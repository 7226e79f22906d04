package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import gavel.wire.Digest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The desk's users who have only some of its rights. */
class LimitedUsersTest extends Market {
    private static final String ROW = "{\"lot\": \"north\", \"amount\": \"15\"}";
    private static final int UNDER_WAY = 202;

    @Test
    void aReadersRefusedCallLeavesLittleOnTheDisk() throws Exception {
        open("reader");
        ok("firm add rita --right read");
        try (Served desk = desk()) {
            assertThat(place(desk, auction().id(), 50_000, "wait").statusCode()).isEqualTo(403);
        }
        try (Stream<Path> files = Files.walk(folder.resolve(name).resolve("desk"))) {
            assertThat(files.filter(Files::isRegularFile)
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .isLessThan(100_000);
        }
    }

    @Test
    void aBorderUsersInstructionWaitsThroughAnOutageThoughTheLotsAreUnread() throws Exception {
        enrol("border");
        ok("firm add anna --right trade --border A>B");
        try (Served desk = desk()) {
            ok(
                    "exchange list %s --name border --close +1h",
                    file("lots", "lot,reserve,deposit,border\nnorth,1,500,A>B\n"));
            // The search for an unknown auction reads the list of auctions, and none of their lots.
            var _ = desk.get("/api/auctions/" + "0".repeat(64) + "/listing");
            Digest id = auction().id();

            String heard = weather.with(Fault.OUTAGE, () -> listedOrAnswered(desk, id));

            assertThat(heard).contains("\"anna\"");
        }
    }

    private String listedOrAnswered(Served desk, Digest id) {
        try {
            HttpResponse<String> reply = place(desk, id, 1, "respond-async");
            String ticket = Venue.json(reply.body()).path("ticket").asText();
            while (reply.statusCode() == UNDER_WAY) {
                String waiting = desk.get("/api/waiting").body();
                if (!Venue.json(waiting).isEmpty()) {
                    return waiting;
                }
                Thread.sleep(100);
                reply = desk.get("/api/answers/" + ticket);
            }
            return reply.body();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private Served desk() {
        return new Served("desk", "--cluster", cluster.folder().clusterFile(), "--account", folder.resolve(name));
    }

    /** As the folder's only user. */
    private HttpResponse<String> place(Served desk, Digest id, int rows, String preference)
            throws IOException, InterruptedException {
        URI user = URI.create(
                Venue.json(desk.get("/api/firm").body()).at("/users/0/address").asText());
        HttpRequest request = HttpRequest.newBuilder(user.resolve("/api/auctions/" + id + "/send"))
                .version(HttpClient.Version.HTTP_1_1)
                .headers("authorization", "Bearer " + user.getFragment(), "prefer", preference)
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"kind\": \"place\", \"rows\": " + Collections.nCopies(rows, ROW) + "}"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
