package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Gavel;
import gavel.protocol.file.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command to a successor may be a repeat of one for its predecessor's auctions. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BidsAcrossHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String OLD = " --cluster @1/a/cluster.json";
    private static final String NEXT = " --cluster @2/a/cluster.json";
    private static final String KEY = " --key @exchange.key";
    private static final String BID = "bid place north 20 --account @anna";
    private static final String CANCEL_PEAK = "exchange cancel peak --reason Moving";

    @TempDir
    static Path folder;

    private static Administrator admin;
    private static String daily;
    private static String postponePeak;

    @BeforeAll
    static void bidAndHandOver() throws Exception {
        admin = new Administrator(folder);
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        start(1, "--name grid --exchange " + exchange);
        start(2, "--after @1/a/cluster.json");
        Files.writeString(
                folder.resolve("money.csv"),
                "account,amount\nanna,1000\nboris,1000\nclara,1000\ndora,1000\nemil,1000\nfrida,1000\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,100\n");
        for (String name : List.of("anna", "boris", "clara", "dora", "emil", "frida")) {
            Files.writeString(folder.resolve("row.csv"), admin.ok("account create " + name + " --dir @" + name));
            admin.ok("exchange enrol @row.csv" + KEY + OLD);
        }
        admin.ok("exchange credit @money.csv --reference first" + KEY + OLD);
        admin.ok("exchange list @lots.csv --name daily --close +1h" + KEY + OLD);
        admin.ok(BID + " --auction daily" + OLD);
        admin.ok("bid place north 90 --reference lowered --account @clara --auction daily" + OLD);
        admin.ok("bid place north 80 --reference gone --further --account @clara --auction daily" + OLD);
        admin.ok("bid replace lowered 30 --account @clara --auction daily" + OLD);
        admin.ok("bid withdraw gone --account @clara --auction daily" + OLD);
        withdrawAfterABackup();
        admin.ok("exchange cancel daily --reason Moving" + KEY + OLD);
        admin.ok("exchange list @lots.csv --name peak --close +1h" + KEY + OLD);
        postponePeak = "exchange postpone @lots.csv --name peak --reason Fault --close "
                + Instant.now().plus(Duration.ofHours(3)).truncatedTo(ChronoUnit.SECONDS);
        admin.ok(postponePeak + KEY + OLD);
        admin.ok(CANCEL_PEAK + KEY + OLD);
        bidInTwoListings();
        admin.ok("exchange hand-over --to @2/a/cluster.json" + KEY + OLD);
        daily = listed("exchange list @lots.csv --name daily --close +1h");
    }

    private static void withdrawAfterABackup() throws IOException {
        admin.ok("bid place north 90 --account @frida --auction daily" + OLD);
        Path frida = folder.resolve("frida");
        try (Stream<Path> files = Files.walk(frida)) {
            for (Path file : files.toList()) {
                Files.copy(file, folder.resolve("backup").resolve(frida.relativize(file)));
            }
        }
        admin.ok("bid withdraw north --account @frida --auction daily" + OLD);
    }

    /** Dora's first bid has no receipt. Emil's folder never learns how the first listing ended, as if it had been held. */
    private static void bidInTwoListings() throws IOException {
        admin.ok("exchange list @lots.csv --name twice --close +1h" + KEY + OLD);
        admin.ok("bid place north 90 --account @dora --auction twice" + OLD);
        try (Stream<Path> files = Files.walk(folder.resolve("dora"))) {
            for (Path file : files.filter(it -> it.toString().endsWith(".bids") && !it.endsWith("1.bids"))
                    .toList()) {
                Files.delete(file);
            }
        }
        admin.ok("bid place north 90 --account @emil --auction twice" + OLD);
        String second = Json.mapper()
                .readTree(admin.ok(
                        "exchange postpone @lots.csv --name twice --reason Fog --close +2h --json" + KEY + OLD))
                .path("auction")
                .asText();
        admin.ok("bid again --account @dora --auction twice" + OLD);
        admin.ok("bid replace north 30 --account @dora --auction twice" + OLD);
        admin.ok("bid place north 70 --force --account @emil --auction twice" + OLD);
        admin.ok("exchange cancel " + second + " --reason Moving" + KEY + OLD);
    }

    @AfterAll
    static void stop() {
        admin.close();
    }

    @Test
    void aRepeatDoesNotBidInTheSuccessorsAuctionOfTheSameName() {
        admin.refused(BID + NEXT, 2, "give --auction " + daily);
        admin.refused(BID + " --auction daily" + NEXT, 2, "give --auction " + daily);
        admin.ok(BID + " --auction " + daily + NEXT);
        admin.ok("exchange list @lots.csv --name weekly --close +1h" + KEY + NEXT);
        assertThat(admin.ok(BID + " --auction weekly" + NEXT)).contains("acknowledged");
    }

    @Test
    void norDoesTheRepeatOfACommandThatLeftNoTrace() {
        admin.refused("bid place north 20 --account @boris --auction daily" + NEXT, 2, "give --auction " + daily);
    }

    @Test
    void whatWasTakenBackBeforeTheHandoverIsNotPlacedAgainUnasked() throws IOException {
        String where = " --account @clara --auction " + daily + NEXT;
        admin.refused("bid place north 90 --reference lowered" + where, 2, "withdrawn or changed");
        // As 2.0.0 leaves its stores.
        try (Stream<Path> stores = Files.list(folder.resolve("clara/bids"))) {
            for (Path store : stores.filter(Files::isDirectory).toList()) {
                Files.deleteIfExists(store.resolve("auction.json"));
            }
        }
        admin.refused("bid place north 80 --reference gone" + where, 2, "withdrawn or changed");
        admin.refused("bid again" + where, 1, "before the handover");
        admin.ok("bid place north 30 --reference lowered" + where);
        admin.ok("bid place north 80 --reference gone --further --force" + where);
    }

    @Test
    @ExpectedToFail(
            value = "only the old cluster and the other copy know of the withdrawal",
            withExceptions = AssertionError.class)
    void norFromABackupThatNeverSawItTakenBack() {
        assertThat(admin.gavel("bid place north 90 --account @backup --auction " + daily + NEXT)
                        .exit())
                .isNotZero();
    }

    @Test
    void theOldListingsAreTakenInOrderAndOnlyThoseKnownToBePostponedAsOne() throws IOException {
        String where = " --auction " + listed("exchange list @lots.csv --name twice --close +1h") + NEXT;
        assertThat(Stream.of("dora", "emil")
                        .map(name -> admin.gavel("bid place north 90 --account @" + name + where)
                                .exit()))
                .containsExactly(2, 0);
    }

    @Test
    void theOldClustersAuctionDoesNotPassForItsNamesake() {
        admin.refused("bid withdraw north --account @boris --auction daily" + OLD, 1, "has handed over");
        assertThat(admin.gavel("bid list --account @boris --auction daily" + OLD)
                        .notes())
                .contains("has handed over");
        assertThat(admin.gavel("auction list" + OLD).notes()).contains("has handed over");
    }

    @Test
    void theExchangesRepeatsLeaveTheSuccessorsAuctionAloneUnlessTheyGiveItsId() throws Exception {
        String peak = listed("exchange list @lots.csv --name peak --close +1h");
        String fromNow = "exchange postpone @lots.csv --name peak --reason Fault --close +4h";
        admin.refused(CANCEL_PEAK + KEY + NEXT, 2, "give its id in place of its name: " + peak);
        admin.refused(postponePeak + KEY + NEXT, 2, "give --id " + peak);
        admin.refused(fromNow + KEY + NEXT, 2, "give --id " + peak);
        assertThat(admin.ok(BID + " --auction " + peak + NEXT)).contains("acknowledged");

        String later = listed(postponePeak + " --id " + peak);
        assertThat(listed(postponePeak + " --id " + peak)).isEqualTo(later);
        admin.refused(fromNow + " --id " + peak + KEY + NEXT, 2, "may have taken effect already");
        assertThat(admin.ok("exchange cancel " + later + " --reason Moving" + KEY + NEXT))
                .contains("Cancelled peak");
    }

    @Test
    void theOldClustersLastAuctionDoesNotPassForTheLatest() {
        admin.refused("account winnings --account @anna" + OLD, 2, "has handed over");
    }

    @Test
    void aDeskOnTheOldClusterKnowsThatItsFundsAreOld() throws Exception {
        assertThat(desksFunds(OLD).has("handedOverTo")).isTrue();
        assertThat(desksFunds(NEXT).has("handedOverTo")).isFalse();
    }

    private static String listed(String command) throws IOException {
        return Json.mapper()
                .readTree(admin.ok(command + " --json" + KEY + NEXT))
                .path("auction")
                .asText();
    }

    /** What a desk that is started now gives its page. */
    private static JsonNode desksFunds(String cluster) throws Exception {
        PipedReader printed = new PipedReader();
        PrintWriter out = new PrintWriter(new PipedWriter(printed), true);
        Thread desk = Thread.ofPlatform()
                .daemon()
                .start(() -> Gavel.commandLine()
                        .setOut(out)
                        .setErr(new PrintWriter(Writer.nullWriter()))
                        .execute(("desk --account @anna" + cluster)
                                .replace("@", folder + "/")
                                .split(" ")));
        try (HttpClient http = HttpClient.newHttpClient()) {
            String line = new BufferedReader(printed).readLine();
            URI address = URI.create(line.substring(line.indexOf("http://")));
            HttpRequest overview = HttpRequest.newBuilder(address.resolve("/api/overview"))
                    .header("authorization", "Bearer " + address.getFragment())
                    .build();
            return Json.mapper()
                    .readTree(http.send(overview, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .required("funds");
        } finally {
            desk.interrupt();
            desk.join();
        }
    }

    private static void start(int epoch, String options) throws Exception {
        MEMBERS.forEach(name -> admin.init(epoch, name, 1, ""));
        admin.holdCeremony(epoch, MEMBERS, options + " --threshold 2");
        admin.start(MEMBERS.stream()
                .map(name -> epoch + "/" + name + "/validator-0.json")
                .toArray(String[]::new));
    }
}
