package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.ClusterFolder;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Several people at one account's desk, each on a border. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FirmTest {
    private static final String LOTS = "lot,reserve,deposit,border\nnorth,1,500,N\nsouth,1,500,S\neast,1,500,S";

    private record Reply(int status, JsonNode body) {}

    private final HttpClient http = HttpClient.newHttpClient();
    private Venue venue;
    private Player player;
    private Served desk;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        player = new Player(
                venue, "hydro", 1_500, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        player.postpone(LOTS);
        desk = serve();
    }

    private Served serve() {
        return new Served(
                "desk", "--cluster", new ClusterFolder(venue.path("cluster")).clusterFile(), "--account", player.home);
    }

    @AfterEach
    void stop() {
        http.close();
        desk.close();
        venue.close();
    }

    @Test
    void booksForTwoBordersAtTheSameMomentBothStand() {
        String anna = add("anna", "trade", "--border", "N");
        String bert = add("bert", "trade", "--border", "S");
        List<Reply> replies = Stream.of(Map.entry(anna, "N north"), Map.entry(bert, "S south"))
                .parallel()
                .flatMap(it -> Stream.iterate(10, amount -> amount <= 20, amount -> amount + 1)
                        .map(amount -> book(
                                it.getKey(),
                                it.getValue().split(" ", -1)[0],
                                it.getValue().split(" ", -1)[1],
                                amount)))
                .toList();
        assertThat(replies).map(reply -> reply.body().path("verdict").asText()).containsOnly("confirmed");
        assertThat(book(bert, "S", "east", 30).body().path("withdrawn").asInt()).isOne();
        assertThat(player.charged()).containsExactlyInAnyOrder("north 20", "east 30");
    }

    @Test
    void aBookForABorderTakesOnlyItsLotsAndFitsTheFundsBesideTheOthers() {
        assertThat(set("N", "north,10,1000").exit()).isZero();
        assertThat(set("S", "north,20,").err()).contains("north is on no border of this book");
        assertThat(set("W").err()).contains("no lot on the border \"W\"");
        assertThat(set("S", "south,20,", "east,20,").err())
                .contains("the deposits come to 1000.00, and the account has 500.00 free");
        assertThat(set("S", "south,20,").exit()).isZero();
        assertThat(set("S", "east,20,").out()).contains("1 added, 0 changed, 0 unchanged, 1 withdrawn");
        assertThat(player.charged()).containsExactlyInAnyOrder("north 10", "east 20");
    }

    @Test
    void nobodyGoesBeyondTheirRightsAndTheLogSaysWhoTried() throws IOException {
        assertThat(send(owner(), "place", "south", 50).status()).isEqualTo(200);
        assertThat(player.home.resolve("desk")).doesNotExist();
        String anna = add("anna", "trade", "--border", "N");
        String rita = add("rita", "read");
        assertThat(List.of(
                        send(rita, "place", "north", 10),
                        send(anna, "replace", "south", 10),
                        send(anna, "withdraw", "south", 50),
                        send(anna, "book", "north", 10),
                        book(anna, "S", "south", 10),
                        call(anna, auction("send"), Map.of("kind", "again", "rows", List.of())),
                        call(anna, auction("put"), Map.of("bids", List.of(row("north", 10)), "book", true)),
                        call(
                                anna,
                                auction("put"),
                                Map.of(
                                        "bids",
                                        List.of(row("north", 10)),
                                        "withdrawals",
                                        List.of(Map.of("lot", "south"))))))
                .map(Reply::status)
                .containsOnly(403);
        assertThat(call(rita, auction("bids"), "").body().findValuesAsText("amount"))
                .containsExactly("50.00");
        assertThat(call(anna, "/api/firm", "").body().path("users")).isEmpty();

        Files.writeString(player.home.resolve("desk/log.jsonl"), "\n{\"id\":\"cut", StandardOpenOption.APPEND);
        String hostile = "=1+1 \u001b[2J\n<b>";
        var _ = call(anna, auction("put"), Map.of("bids", List.of(Map.of("lot", hostile, "amount", "1"))));
        assertThat(send(anna, "place", "north", 10).status()).isEqualTo(200);
        JsonNode log = Json.decode(
                JsonNode.class, firm("log", "--json", "--user", "anna").out());
        assertThat(log.findValuesAsText("action"))
                .containsExactly(
                        "replace", "withdraw", "set", "set", "again", "put book", "put and withdraw", "put", "place");
        assertThat(log.get(0).path("result").asText()).contains("not done", "anna may trade only on N");
        assertThat(log.get(8).path("result").asText()).isEqualTo("confirmed");
        assertThat(firm("log").out()).doesNotContain("\u001b").contains("<b>").hasLineCount(13);
        assertThat(firm("log").err()).contains("1 damaged line");
        assertThat(firm("log", log.get(7).path("id").asText(), "--csv").out()).contains("'=1+1");
        assertThat(player.charged()).containsExactlyInAnyOrder("north 10", "south 50");
    }

    @Test
    void aRemovedUserIsOutAtOnceAndWhatWaitedIsNeverSent() {
        String anna = add("anna", "trade");
        String bert = add("bert", "trade", "--border", "S");
        assertThat(send(anna, "place", "north", 10).status()).isEqualTo(200);
        String route = auction("send");
        String ticket = player.during(Set.of(Fault.OUTAGE), () -> {
            String waiting = call(
                            anna,
                            route,
                            Map.of("kind", "replace", "rows", List.of(row("north", 300))),
                            "prefer",
                            "respond-async")
                    .body()
                    .path("ticket")
                    .asText();
            assertThat(call(bert, "/api/answers/" + waiting + "/drop", Map.of()).status())
                    .isEqualTo(403);
            var _ = firm("remove", "anna");
            return waiting;
        });
        assertThat(call(anna, auction("bids"), "").status()).isEqualTo(401);
        Reply answer = Stream.generate(() -> call(owner(), "/api/answers/" + ticket, ""))
                .filter(it -> it.status() != 202)
                .findFirst()
                .orElseThrow();
        assertThat(answer.body().path("detail").asText()).contains("nothing was sent", "anna was removed");
        assertThat(add("anna", "trade")).isNotEqualTo(anna);
        assertThat(add("bert", "read")).isEqualTo(bert);
        assertThat(send(bert, "place", "south", 10).status()).isEqualTo(403);
        assertThat(player.charged()).containsExactly("north 10");
    }

    @Test
    void aCallThatBeganBeforeItsUserWasRemovedIsToldNothing() throws IOException {
        String anna = add("anna", "trade");
        URI address = desk.address();
        String body = "{\"kind\": \"book\", \"rows\": []}";
        try (Socket line = new Socket(address.getHost(), address.getPort())) {
            String head = "POST %s HTTP/1.1|Host: %s|Authorization: Bearer %s|Content-Length: %d|Expect: 100-continue||"
                    .formatted(auction("plan"), address.getAuthority(), anna, body.length());
            line.getOutputStream().write(head.replace("|", "\r\n").getBytes(UTF_8));
            BufferedReader said = new BufferedReader(new InputStreamReader(line.getInputStream(), UTF_8));
            assertThat(said.readLine()).contains("100 Continue");
            var _ = firm("remove", "anna");
            line.getOutputStream().write(body.getBytes(UTF_8));
            assertThat(said.lines().filter(it -> it.startsWith("HTTP/")).findFirst())
                    .contains("HTTP/1.1 401 Unauthorized");
        }

        String bert = add("bert", "trade");
        String route = auction("send");
        CompletableFuture<Reply> waiting = player.during(Set.of(Fault.OUTAGE), () -> {
            var sent = CompletableFuture.supplyAsync(
                    () -> call(bert, route, Map.of("kind", "place", "rows", List.of(row("north", 10)))),
                    Thread::startVirtualThread);
            awaitLogged("bert");
            var _ = firm("remove", "bert");
            return sent;
        });
        assertThat(waiting.join().status()).isEqualTo(410);
    }

    @Test
    void aDeskThatStartsInAnOutageKeepsACallForAnAuctionThatItHasYetToHearOf() {
        var _ = add("bert", "trade");
        desk.close();
        player.postpone(LOTS);
        String route = auction("send");

        CompletableFuture<Reply> waiting = player.during(Set.of(Fault.OUTAGE), () -> {
            desk = serve();
            String token = tokenOf("bert");
            var sent = CompletableFuture.supplyAsync(
                    () -> call(token, route, Map.of("kind", "place", "rows", List.of(row("north", 10)))),
                    Thread::startVirtualThread);
            awaitLogged("bert");
            return sent;
        });

        assertThat(waiting.join().status()).isEqualTo(200);
    }

    @Test
    void aRemovedUsersBookIsNotCommitted() {
        assertThat(send(owner(), "book", "north", 10).status()).isEqualTo(200);
        List<Map<String, String>> rows = List.of(row("south", 300), row("east", 300));
        Map.of("put", Map.of("bids", rows, "book", true), "book", Map.of("rows", rows))
                .forEach((route, body) -> {
                    String anna = add("anna", "trade");
                    File granted = player.home.resolve("desk/users/anna.json").toFile();
                    Reply reply =
                            venue.weather.beforeEachEntry(granted::delete, () -> call(anna, auction(route), body));
                    assertThat(reply.status()).isEqualTo(410);
                });
        assertThat(player.charged()).containsExactly("north 10");
    }

    @Test
    void theLogNamesEveryBorderAndTheBidsThatWereEndedOrPlacedAgain() {
        List<String> borders = Stream.iterate(10, it -> it < 25, it -> it + 1)
                .map(it -> "10YFROM-------" + it + ">10YTO---------" + it)
                .toList();
        String lots = borders.stream()
                .map(border -> "\nlot" + borders.indexOf(border) + ",1,100," + border)
                .collect(Collectors.joining("", "lot,reserve,deposit,border", ""));
        player.postpone(lots);
        String anna = add(
                "anna",
                "trade",
                borders.stream().flatMap(it -> Stream.of("--border", it)).toArray(String[]::new));
        var _ = call(
                anna, auction("book"), Map.of("borders", borders, "rows", List.of(row("lot0", 7), row("lot1", 8))));
        var _ = call(anna, auction("send"), Map.of("kind", "withdraw", "rows", List.of(Map.of("lot", "lot0"))));
        player.postpone(lots);
        var _ = call(owner(), auction("send"), Map.of("kind", "again", "rows", List.of()));

        JsonNode log = Json.decode(JsonNode.class, firm("log", "--json").out());
        assertThat(log.findValuesAsText("what"))
                .satisfiesExactly(
                        rights -> assertThat(rights).contains(borders),
                        book -> assertThat(book).contains(borders),
                        withdrawal -> assertThat(withdrawal).contains("lot0", "7.00"),
                        again -> assertThat(again).contains("lot1", "8.00").doesNotContain("lot0"));
        assertThat(firm("log", log.get(3).path("id").asText()).out()).contains("lot1", "8.00");
    }

    private void awaitLogged(String user) {
        while (firm("log", "--json", "--user", user).out().length() < 10) {
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    @Test
    void aBidDocumentIsSetAcknowledgedAndNotFollowedByAnEarlierRevision() {
        player.postpone("lot,reserve,deposit,quantity,delivery_start,border\n" + Papers.BORDER.replace('>', '_')
                + "_20990301T2300Z_60,1,500,100,2099-03-01T23:00Z," + Papers.BORDER);
        var _ = venue.run(
                Map.of(),
                List.of(
                        "account",
                        "eic",
                        Papers.TRADER,
                        "--exchange",
                        Papers.EXCHANGE,
                        "--account",
                        player.home.toString()));
        ObjectNode edited = document(2, "10 7.50");
        ((ObjectNode) edited.path("rows").get(0)).put("amount", "9.00");
        assertThat(call(owner(), auction("send"), edited).status()).isEqualTo(400);

        assertThat(call(owner(), auction("send"), document(2, "10 7.50"))
                        .body()
                        .path("acknowledgement")
                        .asText())
                .contains("<code>A01</code>");
        Reply stale = call(owner(), auction("send"), document(1, "10 9.00"));
        assertThat(stale.status()).isEqualTo(400);
        assertThat(stale.body().path("acknowledgement").asText())
                .contains("<code>A02</code>", "has been given revision 2");
        assertThat(call(owner(), auction("bids"), "").body().findValuesAsText("amount"))
                .containsExactly("7.50");
    }

    private ObjectNode document(int revision, String point) {
        String start = "2099-03-01T23:00Z";
        String end = "2099-03-02T00:00Z";
        String xml = Papers.bids(
                revision,
                start,
                end,
                Papers.series("base", player.name, Papers.period(start, end, "PT60M", "1 " + point)));
        Reply read = call(owner(), "/api/files/book?name=bids.xml", xml);
        assertThat(read.status()).as(read.toString()).isEqualTo(200);
        return (ObjectNode) read.body();
    }

    private Ran set(String border, String... rows) {
        return player.run(
                player.home,
                "bid set " + venue.file("lot,amount,deposit\n" + String.join("\n", rows)) + " --border " + border);
    }

    private Ran firm(String... words) {
        Ran ran = venue.run(
                Map.of(),
                Stream.of(Stream.of("firm"), Stream.of(words), Stream.of("--account", player.home.toString()))
                        .flatMap(it -> it)
                        .toList());
        assertThat(ran.exit()).as(ran.err()).isZero();
        return ran;
    }

    /** Returns the user's token. */
    private String add(String name, String right, String... more) {
        var _ = firm(Stream.concat(Stream.of("add", name, "--right", right), Stream.of(more))
                .toArray(String[]::new));
        return tokenOf(name);
    }

    private String tokenOf(String name) {
        return call(owner(), "/api/firm", "").body().findValuesAsText("address").stream()
                .map(address -> URI.create(address).getFragment())
                .filter(token -> token.startsWith(name))
                .findFirst()
                .orElseThrow();
    }

    private String owner() {
        return desk.address().getFragment();
    }

    private String auction(String route) {
        return "/api/auctions/" + player.auction().id() + "/" + route;
    }

    private static Map<String, String> row(String lot, int amount) {
        return Map.of("lot", lot, "amount", String.valueOf(amount));
    }

    private Reply send(String token, String kind, String lot, int amount) {
        return call(token, auction("send"), Map.of("kind", kind, "rows", List.of(row(lot, amount))));
    }

    private Reply book(String token, String border, String lot, int amount) {
        return call(token, auction("book"), Map.of("borders", List.of(border), "rows", List.of(row(lot, amount))));
    }

    /** @param body a file, or empty to get, or what JSON is to say */
    private Reply call(String token, String path, Object body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(desk.address().resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .headers(Stream.concat(Stream.of("authorization", "Bearer " + token), Stream.of(headers))
                        .toArray(String[]::new));
        if (!body.equals("")) {
            request.POST(HttpRequest.BodyPublishers.ofString(body instanceof String file ? file : Json.pretty(body)));
        }
        HttpResponse<String> reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Reply(reply.statusCode(), Json.decode(JsonNode.class, reply.body()));
    }
}
