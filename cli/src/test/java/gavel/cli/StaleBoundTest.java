package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change that fits the deposit that the folder knows goes before a slow read. So one that goes after it would be known not to fit. */
class StaleBoundTest {
    @Test
    void aChangeThatOnlyItsAmountHeldBackIsNotSentWithoutTheTrader(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Path home = venue.enrol("hydro", 10_000);
            Path other = folder.resolve("other");
            venue.ok("account", "create", "hydro", "--dir", other, "--from-key", home.resolve("key-1.json"));
            Path lots = venue.file("lot,reserve,deposit\nnorth,1,1000");
            venue.ok("exchange", "list", lots, "--name", "day", "--close", "+1h");
            venue.ok("bid", "place", "north", "100", "--account", home);
            venue.ok("bid", "replace", "north", "200", "--deposit", "5000", "--account", other);

            var raise = venue.weather.with(
                    Weather.Fault.BUSY,
                    () -> venue.run(Map.of("--account", home), List.of("bid", "replace", "north", "1001")));

            assertThat(raise.exit()).isEqualTo(Exit.UNAVAILABLE.code());
            assertThat(raise.err()).contains("nothing was sent or stored");
            assertThat(venue.ok("bid", "replace", "north", "1001", "--account", home))
                    .contains("1001.00");
        }
    }
}
