package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Credential;
import gavel.client.Network;
import gavel.client.audit.Export;
import gavel.client.audit.Exporter;
import gavel.client.audit.Progress;
import gavel.client.clock.Times;
import gavel.node.net.SocketWatcher;
import gavel.node.port.Incoming;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A settled auction's refunds can still change, so no answer leaves one out and passes for whole. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CurtailedAuctionTest {
    @TempDir
    static Path folder;

    private static final Weather WEATHER = new Weather();
    private static final AtomicReference<Runnable> AT_THE_FIRST_BIDS = new AtomicReference<>();

    private static EmbeddedCluster cluster;
    private static String divisible;
    private static String whole;
    private static volatile boolean isCutOff;

    @BeforeAll
    static void settle() throws Exception {
        cluster = new EmbeddedCluster(
                folder.resolve("cluster"), 4, 3, WEATHER::clock, SocketWatcher.NONE, (_, it) -> lets(it));
        write("account.csv", ok("account create hydro --dir @hydro"));
        write("money.csv", "account,amount\nhydro,10000\n");
        write("megawatts.csv", "lot,reserve,deposit,quantity\nnorth,50,9000,100\n");
        write("whole.csv", "lot,reserve\nnorth,1\n");
        write("cut.csv", "lot,offered_mw\nnorth,10\n");
        ok("exchange enrol @account.csv");
        ok("exchange credit @money.csv --reference first");
        divisible = id(ok("exchange list @megawatts.csv --name day --close +1h"));
        ok("bid place north 60 --quantity 100 --auction day");
        WEATHER.advanceClocks(Duration.ofHours(1));
        ok("auction results --wait --auction day");
        whole = id(ok("exchange list @whole.csv --name night --close +1h"));
        WEATHER.advanceClocks(Duration.ofHours(2));
        ok("auction results --wait --auction night");
        ok("exchange curtail day @cut.csv");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void heal() {
        isCutOff = false;
    }

    @Test
    void validatorsThatHearNoQuorumAreBelievedOnlyIfNoLotCanBeCurtailed() {
        isCutOff = true;

        for (String command : List.of(
                "exchange settlement",
                "exchange rows",
                "auction results",
                "auction results --wait",
                "account winnings")) {
            Market.Ran ran = run(command + " --csv --auction " + divisible);
            assertThat(ran.exit()).as("%s: %s", command, ran).isEqualTo(Exit.UNAVAILABLE.code());
            ok(command + " --csv --auction " + whole);
        }
        assertThat(run("auction results --csv --auction " + divisible).out()).contains("north,sold");
        assertThat(run("audit export " + divisible + " --out @doubted --key " + key())
                        .exit())
                .isEqualTo(Exit.UNAVAILABLE.code());
    }

    @Test
    void anExportThatHasLostItsCurtailmentsFails() throws IOException {
        ok("audit export day --out @export --key " + key());
        ok("audit @export");

        Path file = Files.write(folder.resolve("export/curtailments.bin"), new byte[0]);
        assertThat(run("audit @export").out()).contains("curtailments.bin", "FAILED");
        Files.delete(file);
        assertThat(run("audit @export").out()).contains("curtailments.bin", "FAILED");
        assertThat(run("audit rows @export --csv").exit()).isNotZero();
    }

    @Test
    void aPassThatWasFreshAtTheStartFinishesTheExport() {
        Credential pass = new Credential.Given(
                Pass.sign(cluster.folder().cluster(), cluster.folder().exchange(), Times.toNs(WEATHER.now())));
        AT_THE_FIRST_BIDS.set(() -> WEATHER.advanceClocks(Duration.ofHours(2).plusMinutes(10)));

        try (Network network = new Network(cluster.folder().cluster())) {
            Exporter.export(
                    network.client(),
                    Digest.fromHex(divisible),
                    pass,
                    new Export(folder.resolve("slow")),
                    Progress.NONE);
        }

        assertThat(AT_THE_FIRST_BIDS).hasNullValue();
        assertThat(ok("audit @slow")).contains("4500.00 refunded");
    }

    private static boolean lets(Incoming request) {
        String path = request.address().replaceFirst("[?].*", "");
        if (path.endsWith("/batches")) {
            Runnable step = AT_THE_FIRST_BIDS.getAndSet(null);
            if (step != null) {
                step.run();
            }
        }
        if (isCutOff && path.matches(Urls.ROLL + "|" + Urls.AUCTIONS + "(/[^/]+(/end)?)?")) {
            request.markWithoutQuorum();
            if (path.equals(Urls.ROLL)) {
                request.fail(503, "no quorum has signed its roll", new byte[0]);
                return false;
            }
        }
        return true;
    }

    private static Path key() {
        return cluster.folder().exchangeKeyFile();
    }

    private static String id(String listed) {
        return listed.strip().replaceFirst("(?s).* ", "");
    }

    private static void write(String name, String content) throws IOException {
        Files.writeString(folder.resolve(name), content);
    }

    private static String ok(String line) {
        Market.Ran ran = run(line);
        assertThat(ran.exit()).as("%s: %s", line, ran).isZero();
        return ran.out();
    }

    private static Market.Ran run(String line) {
        return Market.gavel(
                cluster,
                Map.of("--account", folder.resolve("hydro")),
                List.of(line.replace("@", folder + "/").split(" ")));
    }
}
