package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowCollectorTest {
    private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(10);

    @Test
    void theDeskCarriesOutAWithdrawalWhoseTicketIsCollectedLate(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Player player = new Player(
                    venue, "hydro", 1_000, Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS));
            player.run(player.home, "bid place north 190");
            String send = "/api/auctions/%s/send"
                    .formatted(Futures.await(venue.client().reader().auction("hydro"))
                            .id());
            Path clusterFile = folder.resolve("cluster/validator-1/cluster.json");
            try (Served desk = new Served("desk", "--account", player.home, "--cluster", clusterFile);
                    HttpClient http = HttpClient.newHttpClient()) {
                HttpRequest withdrawal = HttpRequest.newBuilder(desk.address().resolve(send))
                        .version(HttpClient.Version.HTTP_1_1)
                        .headers("prefer", "respond-async", "content-type", "application/json")
                        .header("authorization", "Bearer " + desk.address().getFragment())
                        .POST(HttpRequest.BodyPublishers.ofString(
                                "{\"kind\":\"withdraw\",\"rows\":[{\"lot\":\"north\"}]}"))
                        .build();
                HttpResponse<String> answer = venue.weather.with(
                        Weather.Fault.LOST_READ,
                        () -> http.sendAsync(withdrawal, HttpResponse.BodyHandlers.ofString())
                                .join());
                String ticket = Venue.json(answer.body()).required("ticket").asText();
                while (answer.statusCode() == 202) {
                    Thread.sleep(BETWEEN_QUESTIONS);
                    answer = desk.get("/api/answers/" + ticket);
                }
                assertThat(player.charged()).as(answer.body()).isEmpty();
            }
        }
    }
}
