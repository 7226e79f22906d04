package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Gavel;
import gavel.protocol.file.Json;
import java.io.BufferedReader;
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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A successor does not know its predecessor's auctions, but a trader's command may still be a repeat of one for them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BidsAcrossHandoverTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final String OLD = " --cluster @1/a/cluster.json";
    private static final String NEXT = " --cluster @2/a/cluster.json";
    private static final String KEY = " --key @exchange.key";
    private static final String BID = "bid place north 20 --account @anna";

    @Test
    void aRepeatDoesNotBidInTheSuccessorsAuctionOfTheSameName(@TempDir Path folder) throws Exception {
        try (Administrator admin = new Administrator(folder)) {
            String exchange = admin.ok("exchange create-key @exchange.key").strip();
            start(admin, 1, "--name grid --exchange " + exchange);
            start(admin, 2, "--after @1/a/cluster.json");
            Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
            Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,1000\n");
            Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,100\n");
            admin.ok("exchange enrol @anna.csv" + KEY + OLD);
            admin.ok("exchange credit @money.csv --reference first" + KEY + OLD);
            admin.ok("exchange list @lots.csv --name daily --close +1h" + KEY + OLD);
            admin.ok(BID + " --auction daily" + OLD);
            admin.ok("exchange cancel daily --reason Moving" + KEY + OLD);
            admin.ok("exchange hand-over --to @2/a/cluster.json" + KEY + OLD);
            assertThat(desksFunds(folder, OLD).has("handedOverTo")).isTrue();
            assertThat(desksFunds(folder, NEXT).has("handedOverTo")).isFalse();

            String id = Json.mapper()
                    .readTree(admin.ok("exchange list @lots.csv --name daily --close +1h --json" + KEY + NEXT))
                    .path("auction")
                    .asText();
            admin.refused(BID + NEXT, 2, "give --auction " + id);
            admin.refused(BID + " --auction daily" + NEXT, 2, "give --auction " + id);
            admin.ok(BID + " --auction " + id + NEXT);
            admin.ok("exchange list @lots.csv --name weekly --close +1h" + KEY + NEXT);
            assertThat(admin.ok(BID + " --auction weekly" + NEXT)).contains("acknowledged");
        }
    }

    /** What a desk that is started now gives its page. */
    private static JsonNode desksFunds(Path folder, String cluster) throws Exception {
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

    private static void start(Administrator admin, int epoch, String options) throws Exception {
        MEMBERS.forEach(name -> admin.init(epoch, name, 1, ""));
        admin.holdCeremony(epoch, MEMBERS, options + " --threshold 2");
        admin.start(MEMBERS.stream()
                .map(name -> epoch + "/" + name + "/validator-0.json")
                .toArray(String[]::new));
    }
}
