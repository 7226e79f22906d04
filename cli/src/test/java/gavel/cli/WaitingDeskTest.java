package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Weather.Fault;
import gavel.rehearsal.cluster.ClusterFolder;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program's calls to a desk that cannot read the validators. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WaitingDeskTest {
    private static final int UNDER_WAY = 202;

    private Venue venue;
    private Player player;
    private Served desk;
    private String auction;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        player = new Player(
                venue, "hydro", 10_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        assertThat(player.run(player.home, "bid place north 100").exit()).isZero();
        Path cluster = new ClusterFolder(venue.path("cluster")).clusterFile();
        desk = new Served("desk", "--cluster", cluster, "--account", player.home);
        auction = "/api/auctions/" + player.auction().id();
        assertThat(desk.get(auction + "/bids").statusCode()).isEqualTo(200);
    }

    @AfterEach
    void stop() {
        desk.close();
        venue.close();
    }

    @Test
    void instructionsAreSentInTheirOrderButForOneThatWasDropped() throws Exception {
        List<String> tickets = during(Fault.OUTAGE, () -> {
            List<String> given = List.of(
                    give("place", "south", 90),
                    give("replace", "south", 40),
                    give("replace", "north", 300),
                    give("replace", "south", 60));
            assertThat(drop(given.get(2))).isTrue();
            return given;
        });
        assertThat(tickets).map(this::answer).map(HttpResponse::statusCode).containsExactly(200, 200, 409, 200);
        assertThat(drop(tickets.getFirst())).isFalse();
        assertThat(drop(tickets.get(2))).isTrue();
        assertThat(player.charged()).containsExactly("north 100", "south 60");
    }

    /** The other machine's book needs only the time, so it gets through while the desk waits. */
    @ParameterizedTest
    @ValueSource(strings = {"replace", "withdraw"})
    void oneThatWaitedOverridesNoLaterOneFromAnotherMachine(String kind) throws Exception {
        Path other = player.bareKey(player.home);
        assertThat(player.run(other, "bid list").exit()).isZero();
        String book = venue.file("lot,amount\nnorth,190\n").toString();
        String ticket = during(Fault.UNLISTED, () -> {
            String given = give(kind, "north", kind.equals("replace") ? 50 : 190);
            var _ = venue.run(Map.of("--account", other, "--auction", player.name), List.of("bid", "set", book));
            return given;
        });
        assertThat(answer(ticket).statusCode()).isEqualTo(400);
        assertThat(player.charged()).containsExactly("north 190");
    }

    @Test
    void aCallWithNoTicketIsToldThatNothingWasSentAndNothingIs() throws Exception {
        HttpResponse<String> answer = during(Fault.OUTAGE, () -> desk.post(auction + "/book", "{\"rows\": []}"));
        assertThat(answer.statusCode()).isEqualTo(503);
        assertThat(desk.post(auction + "/send", form("place", "south", 20)).statusCode())
                .isEqualTo(200);
        assertThat(player.charged()).containsExactly("north 100", "south 20");
    }

    @Test
    void whatWaitsFollowsNoPostponementAndMissesTheClose() throws Exception {
        String ticket = during(Fault.UNLISTED, () -> {
            String given = give("replace", "north", 300);
            player.postpone(Player.LOTS);
            return given;
        });
        assertThat(answer(ticket).body()).contains("nothing was sent", "cancelled");
        assertThat(player.run(player.home, "bid again").exit()).isZero();

        auction = "/api/auctions/" + player.auction().id();
        Instant close = player.close();
        String late = during(Fault.OUTAGE, () -> {
            String given = give("replace", "north", 200);
            venue.weather.advanceClocks(Instant.now().until(close));
            return given;
        });
        assertThat(answer(late).body()).contains("has closed");
        assertThat(player.charged()).containsExactly("north 100");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRestIsPlacedAgainOnlyIfTheChangeBeforeThatWasMade(boolean isMade) throws Exception {
        assertThat(player.run(player.home, "bid place south 90").exit()).isZero();
        player.postpone(Player.LOTS);
        auction = "/api/auctions/" + player.auction().id();
        assertThat(desk.get(auction + "/bids").statusCode()).isEqualTo(200);
        String again = during(Fault.OUTAGE, () -> {
            String lower = give("place", isMade ? "north" : "nroth", 80);
            return give("{\"kind\": \"again\", \"rows\": [], \"after\": [\"" + lower + "\"]}");
        });
        assertThat(answer(again).statusCode()).isEqualTo(isMade ? 200 : 409);
        assertThat(player.charged()).isEqualTo(isMade ? List.of("north 80", "south 90") : List.of());
    }

    private <T> T during(Fault fault, Callable<T> work) {
        return player.during(Set.of(fault), () -> {
            try {
                return work.call();
            } catch (Exception e) {
                throw new AssertionError(e);
            }
        });
    }

    private static String form(String kind, String lot, int amount) {
        return "{\"kind\": \"%s\", \"rows\": [{\"lot\": \"%s\", \"amount\": \"%d\"}]}".formatted(kind, lot, amount);
    }

    /** Returns its ticket. */
    private String give(String kind, String lot, int amount) throws IOException, InterruptedException {
        return give(form(kind, lot, amount));
    }

    private String give(String form) throws IOException, InterruptedException {
        HttpResponse<String> reply = desk.postForTicket(auction + "/send", form);
        JsonNode ticket = Venue.json(reply.body());
        assertThat(ticket.path("waiting").asBoolean()).as(reply.body()).isTrue();
        return ticket.path("ticket").asText();
    }

    private boolean drop(String ticket) throws IOException, InterruptedException {
        return Venue.json(desk.post("/api/answers/" + ticket + "/drop", "").body())
                .required("dropped")
                .asBoolean();
    }

    private HttpResponse<String> answer(String ticket) {
        try {
            HttpResponse<String> reply = desk.get("/api/answers/" + ticket);
            while (reply.statusCode() == UNDER_WAY) {
                Thread.sleep(50);
                reply = desk.get("/api/answers/" + ticket);
            }
            return reply;
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
