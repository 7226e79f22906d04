package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The calendar meets a lost quorum, a curtailment and a handover. Both validators are needed, and every file has only just come. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DailyRunFaultsTest {
    private static final List<String> MEMBERS = List.of("a", "b");

    private final LocalDate first = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @TempDir
    Path folder;

    private Administrator admin;
    private Cluster old;
    private int epoch = 1;

    @BeforeEach
    void start() throws Exception {
        admin = new Administrator(folder);
        old = holdCeremony(
                1,
                "--name grid --exchange "
                        + admin.ok("exchange create-key @exchange.key").strip());
        goTo(0, "08:00", 1);
        Files.createDirectory(folder.resolve("inbox"));
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,1000\n");
        order("enrol @anna.csv");
        order("credit @money.csv --reference first");
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void withoutAQuorumItSaysSoAndAfterwardsDoesEachThingOnce() throws Exception {
        arrives(0);
        admin.stop(config(1, "b"));
        assertThat(round(1)).contains("cluster_unreachable 1").doesNotContain("days_unlisted", "listing");
        admin.start(config(1, "b"));
        listAndBid(0);

        admin.stop(config(1, "b"));
        admin.stop(config(1, "a"));
        admin.moveClocksTo(first.atTime(11, 1).toInstant(ZoneOffset.UTC));
        admin.launch(config(1, "a"));
        assertThat(round(1)).contains("cluster_unreachable 1");
        assertThat(folder.resolve("out/public")).doesNotExist();

        admin.start(config(1, "b"));
        awaitResult(0);
        assertThat(round(0)).contains(first + ": done");
        assertThat(round(0)).doesNotContain("begun");
        assertThat(awards(first.toString())).contains(",9.00,10,90.00,");
        assertThat(admin.ok("auction list --csv" + cluster())).hasLineCount(2);
    }

    @Test
    void eachCurtailmentIsPublishedAndAuditedBesideWhatStood() throws Exception {
        listAndBid(0);
        goTo(0, "11:00", 1);
        awaitResult(0);
        round(0);
        String before = awards(first.toString());

        goTo(0, "15:00", 1);
        curtail(6);
        assertThat(round(0)).contains(first + "+1: done");
        assertThat(awards(first + "+1")).contains("charge,left,refunded", ",10,90.00,6,36.00,");
        assertThat(awards(first.toString())).isEqualTo(before);
        assertThat(round(0)).doesNotContain("begun");

        curtail(1);
        round(0);
        assertThat(awards(first + "+2")).contains(",10,90.00,1,81.00,");
        assertThat(folder.resolve("out/public/" + first + "+2/results.csv"))
                .content()
                .contains("curtailed_to_mw");
        assertThat(folder.resolve("out/audits/" + first + "+2.passed.json"))
                .content()
                .containsPattern("refunded\\W+81.00");
    }

    @Test
    void itFinishesTheOldClustersDayAndGoesOnInTheNewOnesChain() throws Exception {
        listAndBid(0);
        Cluster next = holdCeremony(2, "--after @1/a/cluster.json");
        goTo(0, "11:00", 1, 2);
        awaitResult(0);
        order("hand-over --to @2/a/cluster.json");

        goTo(1, "08:00", 1, 2);
        arrives(1);
        assertThat(round(2)).contains(first + ": done", "has handed over").doesNotContain("listing: begun");
        assertThat(awards(first.toString())).contains(",9.00,10,90.00,");
        admin.ok("audit handover --key @exchange.key --chain %s --next-chain %s".formatted(chain(old), chain(next))
                + cluster());

        epoch = 2;
        listAndBid(1);
        goTo(1, "11:00", 2);
        awaitResult(1);
        assertThat(round(0)).contains(first.plusDays(1) + ": done").doesNotContain(first + " ");
        assertThat(folder.resolve("out/audits/" + first.plusDays(1) + ".passed.json"))
                .content()
                .containsPattern("verdict\\W+passed\"");
        assertThat(order("accounts --csv")).contains("anna,820.00,");
    }

    @Test
    void aFileThatIsStillBeingWrittenIsNotListedAndItSaysWhy() throws IOException {
        arrives(0);
        Path file = folder.resolve("inbox/" + first + ".csv");
        try (ScheduledExecutorService copier = Executors.newSingleThreadScheduledExecutor()) {
            var _ = copier.scheduleWithFixedDelay(
                    () -> file.toFile().setLastModified(System.currentTimeMillis()), 0, 20, TimeUnit.MILLISECONDS);
            assertThat(round(1)).contains(file + " is still being written", "days_unlisted 1");
        }
    }

    private void listAndBid(int day) throws IOException {
        arrives(day);
        assertThat(round(0)).contains(first.plusDays(day) + " listing: begun");
        admin.ok("bid place north 9 --quantity 12 --account @anna --auction " + first.plusDays(day) + cluster());
    }

    private void curtail(int mw) throws IOException {
        Files.writeString(folder.resolve("cut.csv"), "lot,offered_mw\nnorth," + mw + "\n");
        order("curtail " + first + " @cut.csv");
    }

    /** Its log and its metrics. */
    private String round(int exit) {
        Administrator.Ran ran = admin.gavel(
                "exchange run --once --from %s --close 11:00 --zone UTC --inbox @inbox --out @out --key @exchange.key"
                                .formatted(first)
                        + cluster());
        assertThat(ran.exit()).as("%s", ran).isEqualTo(exit);
        return ran.notes() + ran.text();
    }

    private void arrives(int day) throws IOException {
        Files.writeString(
                folder.resolve("inbox/" + first.plusDays(day) + ".csv"),
                "lot,reserve,deposit,quantity\nnorth,1,200,10\n");
    }

    private void awaitResult(int day) {
        admin.ok("auction results --wait --auction " + first.plusDays(day) + cluster());
    }

    private String awards(String name) throws IOException {
        return Files.readString(folder.resolve("out/settlement/" + name + "/awards/anna.csv"));
    }

    private void goTo(int day, String time, Integer... epochs) throws Exception {
        admin.restartAt(
                first.plusDays(day).atTime(LocalTime.parse(time)).toInstant(ZoneOffset.UTC),
                Stream.of(epochs)
                        .flatMap(it -> MEMBERS.stream().map(name -> config(it, name)))
                        .toArray(String[]::new));
    }

    private Cluster holdCeremony(int of, String options) throws IOException {
        MEMBERS.forEach(name -> admin.init(of, name, 1, ""));
        return admin.accept(admin.holdCeremony(of, MEMBERS, options + " --threshold 2"));
    }

    private String order(String words) {
        return admin.ok("exchange " + words + " --key @exchange.key" + cluster());
    }

    private String cluster() {
        return " --cluster @" + epoch + "/a/cluster.json";
    }

    private static String chain(Cluster cluster) {
        return "@out/audits/chain-" + cluster.id().toString().substring(0, 12) + ".json";
    }

    private static String config(int epoch, String name) {
        return epoch + "/" + name + "/validator-0.json";
    }
}
