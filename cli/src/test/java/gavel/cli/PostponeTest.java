package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.PinnedTrust;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Postponing an auction, and bidding again. */
class PostponeTest extends Market {
    @Test
    void afterAPostponementOneCommandPlacesWhatStood() throws IOException {
        open("storm");
        ok("bid send %s", file("three", "lot,amount,reference\nnorth,20,a\nnorth,30,b\nnorth,40,c\n"));
        ok("bid withdraw a");
        ok("bid replace b 35");
        Instant later = Instant.now().plusSeconds(7200);
        for (int repeat = 0; repeat < 2; repeat++) {
            ok("exchange postpone %s --name storm --close %s --reason Gale", file("lots", LOTS), later);
            Ran again = run("bid again");
            assertThat(again.exit()).as(again.toString()).isZero();
            assertThat(again.err().contains("safe from only 1 validator"))
                    .as("a warning, only when it carries bids over")
                    .isEqualTo(repeat == 0);
        }
        assertThat(json("bid list").findParents("amount"))
                .map(bid ->
                        bid.path("amount").asText() + " " + bid.path("state").asText())
                .containsExactlyInAnyOrder("40.00 acknowledged", "35.00 acknowledged", "20.00 withdrawn");
        assertThat(ok("auction list")).containsOnlyOnce("cancelled: Gale");
    }

    @Test
    void anIdInPlaceOfTheNameCancelsNothing() throws IOException {
        enrol("squall");
        Path lots = file("lots", LOTS);
        String id = json("exchange list %s --name squall --close +1h", lots)
                .path("auction")
                .asText();
        assertThat(refused("exchange postpone %s --name %s --close +2h --reason Squall", lots, id))
                .contains("give --name squall");
        assertThat(ok("exchange cancel squall --reason Done")).contains("Cancelled squall");
    }

    @Test
    void saltsThatCannotBeReadDoNotLeaveItCancelled(@TempDir Path shared) throws IOException {
        open("drizzle");
        Path lots = Files.writeString(shared.resolve("lots.csv"), LOTS);
        // Unlike a lack of permission, a link to itself stops root too.
        Files.createSymbolicLink(shared.resolve(".gavel-salts"), Path.of(".gavel-salts"));
        assertThat(ok("exchange postpone %s --name drizzle --close +3h --reason Drizzle", lots))
                .contains("Listed drizzle");
        ok("exchange cancel drizzle --reason Done");
    }

    @Test
    void bidAgainDoesNotReachBackPastAnAuctionThatWasHeld() throws IOException {
        open("daily");
        ok("bid place north 20");
        ok("exchange postpone %s --name daily --close +2s --earlier --reason Fog", file("lots", LOTS));
        ok("auction results --wait");
        ok("exchange settlement");
        String id = json("exchange list %s --name daily --close +2h", file("lots", LOTS))
                .path("auction")
                .asText();
        ok("bid again --auction %s", id);
        assertThat(json("bid list --auction %s", id).findValuesAsText("amount")).isEmpty();
        assertThat(refused("exchange cancel daily --reason Done")).contains("could be a repeat", id);
        ok("exchange cancel %s --reason Done", id);
    }

    @Test
    void oneThatCameTooLateLeavesTheNextAuctionOfThatNameAlone() throws IOException {
        close = "+3s";
        open("hourly");
        ok("auction results --wait");
        ok("exchange settlement");
        assertTheNextNeedsItsId();
    }

    @Test
    void soDoesOneThatOnlyCancelled() throws IOException {
        open("haze");
        ok("exchange cancel haze --reason Outage");
        assertTheNextNeedsItsId();
    }

    private void assertTheNextNeedsItsId() throws IOException {
        String id = json("exchange list %s --name %s --close +1h", file("next", "lot,reserve\neast,9\n"), name)
                .path("auction")
                .asText();
        String postpone = "exchange postpone %s --name " + name + " --close %s --reason Outage";
        Files.createDirectory(folder.resolve(name + "-standby"));
        for (Path lots : List.of(file("lots", LOTS), file(name + "-standby/lots", LOTS))) {
            for (Object later : List.of("+2h", Instant.now().plusSeconds(7200))) {
                assertThat(refused(postpone, lots, later)).contains("could be a repeat", "--id " + id);
            }
        }
        assertThat(auction().hasEnded()).isFalse();
        String made = json(postpone + " --id " + id, file("lots", LOTS), "+2h")
                .path("auction")
                .asText();
        ok("exchange cancel %s --reason Done", made);
    }

    @Test
    void oneThatAnotherPostponementOvertookDoesNotCancelTwice() throws IOException {
        assertThat(repeatOvertaken("monsoon", "lots").err()).contains("nothing was changed", "could be a repeat");
    }

    @Test
    void norFromAnotherFolder() throws IOException {
        Files.createDirectory(folder.resolve("elsewhere"));
        assertThat(repeatOvertaken("typhoon", "elsewhere/lots").err()).contains("nothing was changed");
    }

    private Ran repeatOvertaken(String auction, String repeatsFile) throws IOException {
        open(auction);
        Path lots = file("lots", LOTS);
        Instant later = Instant.now().plusSeconds(10_800);
        String postpone = "exchange postpone %s --name " + name + " --close %s --reason Rain";
        cutShortAfterItsCancellation(postpone.formatted(lots, later));
        ok(postpone, lots, later.minusSeconds(3600));
        Ran repeat = run(postpone, file(repeatsFile, LOTS), later);
        ok("exchange cancel %s --reason Done", name);
        return repeat;
    }

    /** It fails as it says that it has cancelled. */
    private void cutShortAfterItsCancellation(String postpone) {
        String[] args = "%s --cluster %s --key %s"
                .formatted(
                        postpone,
                        cluster.folder().clusterFile(),
                        cluster.folder().exchangeKeyFile())
                .split(" ");
        PrintWriter failing = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void println(String line) {
                if (line.startsWith("Cancelled")) {
                    throw new IllegalArgumentException("cut short");
                }
            }
        };
        var _ = Gavel.commandLine(args).setErr(failing).execute(args);
        assertThat(auction().hasEnded()).isTrue();
    }

    @Test
    void aRepeatWithACloseFromNowLeavesTheNewAuctionAlone() throws IOException {
        open("snow");
        Path lots = file("lots", LOTS);
        ok("exchange postpone %s --name snow --close +10m --earlier --reason Snow", lots);
        ok("bid place north 20");
        // Another span, since the same one names the same close within a second.
        assertThat(refused("exchange postpone %s --name snow --close +11m --reason Snow", lots))
                .contains("could be a repeat");
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");
        ok("exchange cancel snow --reason Done");
    }

    @Test
    void aSecondOneNeedsTheIdAndItsRepeatLeavesTheThirdAuctionAlone() throws IOException {
        open("ice");
        Path lots = file("lots", LOTS);
        ok("exchange postpone %s --name ice --close +2h --reason Ice", lots);
        Digest second = auction().id();
        String postpone = "exchange postpone %s --name ice --close %s --reason Worse";
        Instant later = Instant.now().plusSeconds(10_800);
        assertThat(refused(postpone, lots, later)).contains("listed more than once", "--id " + second);

        postpone += " --id " + second;
        cutShortAfterItsCancellation(postpone.formatted(lots, later));
        assertThat(ok(postpone, lots, later)).contains("Listed ice");
        Digest third = auction().id();
        assertThat(ok(postpone, lots, later)).contains("listed already");
        assertThat(refused(postpone, lots, "+4h")).contains("not the latest", "--id " + third);
        assertThat(auction()).matches(it -> it.id().equals(third) && !it.hasEnded());
        ok("exchange cancel ice --reason Done");
    }

    @Test
    void theRepeatOfOneThatFollowedACancellationLeavesTheNewAuctionAloneFromAnyFolder() throws IOException {
        open("hail");
        ok("exchange cancel hail --reason Hail");
        Path lots = file("lots", LOTS);
        assertThat(run("exchange postpone %s --name hail --close +2h --reason Over", lots))
                .matches(ran -> ran.exit() == 0 && !ran.err().contains("Cancelled"));
        ok("bid place north 20");
        Files.createDirectory(folder.resolve("standby"));
        for (Path copy : List.of(lots, file("standby/lots", LOTS))) {
            assertThat(refused("exchange postpone %s --name hail --close +3h --reason Over", copy))
                    .contains("could be a repeat");
        }
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");
        ok("exchange cancel hail --reason Done");
    }

    @Test
    void aRepeatLeavesAloneWhatAnotherMachineFinished() throws IOException {
        open("mist");
        Path lots = file("lots", LOTS);
        Files.createDirectory(folder.resolve("second"));
        String id = json(
                        "exchange postpone %s --name mist --close %s --reason Mist",
                        file("second/lots", LOTS), Instant.now().plusSeconds(7200))
                .path("auction")
                .asText();
        // What the first machine's attempt left, whose listing never arrived.
        Files.write(folder.resolve(".gavel-salts").resolve(id), new byte[Digest.SIZE]);

        assertThat(refused("exchange postpone %s --name mist --close +3h --reason Mist", lots))
                .contains("could be a repeat");
        assertThat(auction().id()).hasToString(id);
        ok("exchange cancel mist --reason Done");
    }

    @Test
    void aRepeatThatTheCommandItselfRefusesEndsTheAttemptsBeforeIt() throws Exception {
        open("dew");
        Cluster keys = cluster.folder().cluster();
        Listing late = new Listing("dew", Times.nowNs(), List.of(Listing.Lot.named("north")));
        List<Order> onTheirWay = Stream.of(
                        new Instruction.Cancel(auction().id(), "Dew"),
                        new Instruction.ListAuction(
                                late, new Sealer(keys, late.id(keys)).reserves(List.of(Money.ZERO), new Random(1))))
                .map(PostponeTest::signNow)
                .toList();
        assertThat(refused(
                        "exchange postpone %s --name dew --close %s --earlier --reason Dew",
                        file("lots", LOTS), Instant.now().minusSeconds(1)))
                .contains("has passed");

        assertThat(arrive(onTheirWay.getFirst())).isEqualTo(new Outcome.Refused(Refusal.TOO_OLD, ""));
        ok("exchange cancel dew --reason Done");
        assertThat(arrive(onTheirWay.getLast())).isEqualTo(new Outcome.Refused(Refusal.TOO_OLD, ""));
    }

    @Test
    void soDoesOneWithAnId() throws Exception {
        open("frost");
        ok("exchange postpone %s --name frost --close +2h --reason One", file("lots", LOTS));
        Order onItsWay = signNow(new Instruction.Cancel(auction().id(), "Two"));
        assertThat(refused(
                        "exchange postpone %s --name frost --close +30m --reason Two --id %s",
                        file("lots", LOTS), auction().id()))
                .contains("--earlier");

        assertThat(arrive(onItsWay)).isEqualTo(new Outcome.Refused(Refusal.TOO_OLD, ""));
        ok("exchange cancel frost --reason Done");
    }

    @Test
    void oneThatLacksItsIdLeavesAnotherCommandsCancellationAlone() throws Exception {
        open("thaw");
        String postpone = "exchange postpone %s --name thaw --close %s --reason Outage";
        ok(postpone, file("lots", LOTS), "+2h");
        Order onItsWay = signNow(new Instruction.Cancel(auction().id(), "Off"));
        assertThat(refused(postpone, file("lots", LOTS), "+3h")).contains("could be a repeat");
        assertThat(arrive(onItsWay)).isInstanceOf(Outcome.Cancelled.class);
    }

    @Test
    void anOrderOfAnEarlierReleaseIsToldToUpgrade() throws Exception {
        open("dated");
        Cluster keys = cluster.folder().cluster();
        for (Order.Content old : List.<Order.Content>of(
                new Instruction.Cancel(auction().id(), "Old"),
                new Order.After(Long.MAX_VALUE, new Instruction.SuspendV1(name, true)))) {
            HttpResponse<byte[]> reply = post(Order.sign(keys, cluster.folder().exchange(), Times.nowNs(), old));
            assertThat(reply.statusCode()).isEqualTo(400);
            assertThat(reply.body()).asString(StandardCharsets.UTF_8).contains("a release before 4.0.0");
        }
        ok("exchange cancel dated --reason Done");
    }

    static Order signNow(Instruction attempt) {
        Cluster keys = cluster.folder().cluster();
        long height = withCluster(client -> IntStream.rangeClosed(1, keys.size())
                .mapToLong(validator ->
                        Futures.await(client.reader().status(validator, 0)).logHeight())
                .max()
                .orElseThrow());
        return Order.sign(keys, cluster.folder().exchange(), Times.nowNs(), new Order.After(height, attempt));
    }

    static Outcome arrive(Order order) throws Exception {
        HttpResponse<byte[]> reply = post(order);
        // The log may take longer than a validator waits.
        return reply.statusCode() == 503
                ? arrive(order)
                : Wire.decode(OrderReply.class, reply.body()).outcome();
    }

    private static HttpResponse<byte[]> post(Order order) throws Exception {
        Roster roster = cluster.folder().roster();
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {PinnedTrust.of(roster)}, null);
        HttpRequest post = HttpRequest.newBuilder(
                        URI.create(roster.member(1).endpoints().getFirst().apiUrl())
                                .resolve(Urls.ORDERS))
                .header("content-type", "application/vnd.gavel.wire")
                .header("accept", "application/vnd.gavel.wire")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(order)))
                .build();
        try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            return http.send(post, HttpResponse.BodyHandlers.ofByteArray());
        }
    }

    @Test
    void aRepeatAfterFurtherOrdersNeitherCancelsNorRevives() throws IOException {
        open("sleet");
        Path lots = file("lots", LOTS);
        String first = "exchange postpone %s --name sleet --close %s --reason Sleet";
        ok(first, lots, "+2h");
        ok(
                "exchange postpone %s --name sleet --close +3h --reason Worse --id %s",
                lots, auction().id());
        Digest present = auction().id();
        assertThat(refused(first, lots, "+4h")).contains("could be a repeat", "closes at");
        ok("exchange cancel sleet --reason Off");
        assertThat(refused(first, lots, "+4h")).contains("could be a repeat", "has ended");
        assertThat(auction().id()).isEqualTo(present);
    }
}
