package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a planned change, two open auctions take different keys, and one machine has only the old one. */
class UnreadExposureTest {
    @ParameterizedTest
    @CsvSource({"limit,1,exposure is not known", "deposit,2,100.00 free"})
    void aMachineThatLacksTheNewKeyDoesNotOverspendUnlessItIsAllowedTo(
            String collateral, int exitIfAllowed, String told, @TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Path home = venue.enrol("hydro", 1_000);
            Path other = folder.resolve("other");
            Path lots = venue.file("lot,reserve\nnorth,1");
            Path book = venue.file("lot,amount\nnorth,800");
            venue.ok("account", "create", "hydro", "--dir", other, "--from-key", home.resolve("key-1.json"));
            venue.ok("exchange", "list", lots, "--name", "day", "--close", "+1h", "--collateral", "limit");
            String key = Venue.json(venue.ok("account", "new-key", "--json", "--account", home))
                    .required("key")
                    .asText();
            venue.ok("exchange", "change-key", "hydro", key, "--planned");
            Path nextLots = collateral.equals("limit") ? lots : venue.file("lot,reserve,deposit\nnorth,1,900");
            venue.ok("exchange", "list", nextLots, "--name", "next", "--close", "+2h", "--collateral", collateral);
            venue.ok("bid", "set", book, "--auction", "next", "--account", home);

            Map<String, Object> there = Map.of("--auction", "day", "--account", other);
            var second = venue.run(there, List.of("bid", "set", book.toString()));

            assertThat(second.err()).contains(told);
            assertThat(second.exit()).isEqualTo(2);
            assertThat(Venue.json(venue.ok("bid", "list", "--json", "--auction", "day", "--account", home)))
                    .isEmpty();

            var allowed = venue.run(there, List.of("bid", "set", book.toString(), "--allow", "unread"));
            assertThat(allowed.err()).contains(told);
            assertThat(allowed.exit()).isEqualTo(exitIfAllowed);
        }
    }
}
