package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnreadExposureTest {
    @Test
    @ExpectedToFail(
            value = "an auction that cannot be read counts only with its deposits",
            withExceptions = AssertionError.class)
    void aMachineThatLacksTheNewKeyDoesNotOverspendWithoutAWord(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Path main = venue.enrol("hydro", 1_000);
            Path other = venue.path("other");
            Path lots = venue.file("lot,reserve\nnorth,1");
            Path book = venue.file("lot,amount\nnorth,900");
            venue.ok("account", "create", "hydro", "--dir", other, "--from-key", main.resolve("key-1.json"));
            venue.ok("exchange", "list", lots, "--name", "day", "--close", "+1h", "--collateral", "limit");
            String key = Venue.json(venue.ok("account", "new-key", "--account", main, "--json"))
                    .path("key")
                    .asText();
            venue.ok("exchange", "change-key", "hydro", key, "--planned");
            venue.ok("exchange", "list", lots, "--name", "next", "--close", "+2h", "--collateral", "limit");
            venue.ok("bid", "set", book, "--account", main, "--auction", "next");

            Ran second =
                    venue.run(Map.of("--account", other, "--auction", "day"), List.of("bid", "set", book.toString()));

            assertThat(second.exit()).as("%s", second).isNotZero();
        }
    }
}
