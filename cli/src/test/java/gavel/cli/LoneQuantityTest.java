package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneQuantityTest {
    @Test
    void aWithdrawalOfFiftyMegawattsLeavesABidForSeventy(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Path home = venue.enrol("hydro", 10_000);
            Map<String, Object> account = Map.of("--account", home);
            Path lots = venue.file("lot,reserve,deposit,quantity\nDE,5,4000,500");
            venue.ok("exchange", "list", lots, "--name", "day", "--close", "+1h");
            venue.ok("bid", "place", "DE", "30", "--quantity", "70", "--account", home);
            Path file = venue.file("lot,quantity\nDE,50");

            venue.run(account, List.of("bid", "withdraw", "--file", file.toString()));

            assertThat(Player.listed(venue.run(account, List.of("bid", "list", "--json")), "state", "acknowledged"))
                    .containsExactly("DE 30");
        }
    }
}
