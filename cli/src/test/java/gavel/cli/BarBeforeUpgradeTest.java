package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.net.Incoming;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The exchange upgrades first, and validators on 4.0.0 have no route for an account's keys in a settled auction. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BarBeforeUpgradeTest {
    private final Weather weather = new Weather();

    @Test
    void aRepeatNamesTheCloseThatItMayHaveMissed(@TempDir Path folder) throws Exception {
        Path lots = Files.writeString(folder.resolve("lots.csv"), Market.LOTS);
        try (EmbeddedCluster cluster =
                new EmbeddedCluster(folder.resolve("cluster"), 4, 3, weather::clock, weather, this::lets)) {
            String account = ok(cluster, "account", "create", "anna", "--dir", folder + "/anna");
            ok(
                    cluster,
                    "exchange",
                    "enrol",
                    Files.writeString(folder.resolve("anna.csv"), account).toString());
            ok(cluster, "exchange", "list", lots.toString(), "--name", "monday", "--close", "+10m");
            var _ = weather.with(Weather.Fault.OUTAGE, () -> suspend(cluster));
            weather.advanceClocks(Duration.ofMinutes(10));
            ok(cluster, "auction", "results", "--wait");
            // The attempt's age is by the machine's clock, which has not jumped.
            weather.advanceClocks(Duration.ZERO);

            Market.Ran repeat = suspend(cluster);
            assertThat(repeat.exit()).as(repeat.toString()).isEqualTo(Exit.FAILED.code());
            assertThat(repeat.out()).contains("monday");
        }
    }

    private boolean lets(int validator, Incoming request) {
        if (request.address().contains("/keys/")) {
            request.fail(HttpURLConnection.HTTP_NOT_FOUND, "no such route", new byte[0]);
            return false;
        }
        return weather.lets(validator, request);
    }

    private static Market.Ran suspend(EmbeddedCluster cluster) {
        return Market.gavel(cluster, Map.of(), List.of("exchange", "suspend", "anna"));
    }

    private static String ok(EmbeddedCluster cluster, String... words) {
        Market.Ran ran = Market.gavel(cluster, Map.of(), List.of(words));
        assertThat(ran.exit()).as(ran.toString()).isZero();
        return ran.out();
    }
}
