package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.cluster.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The calendar is tried out on another cluster, and then keeps its output folder for the real one. */
class CalendarOfTwoClustersTest extends Market {
    @Test
    void aTrialsFoldersDoNotPassForTheRealAuction() throws Exception {
        Path lots = file("lots", LOTS);
        Files.createDirectory(folder.resolve("inbox"));
        try (var trial = new EmbeddedCluster(folder.resolve("trial"), 4, 3, weather::clock, weather, weather::lets)) {
            must(trial, "exchange", "list", lots.toString(), "--name", "march", "--close", "+1h");
            weather.advanceClocks(Duration.ofHours(1));
            must(trial, "auction", "results", "--wait", "--auction", "march");
            calendar(trial);
        }
        if (Files.notExists(folder.resolve("out/done/march"))) {
            throw new IllegalStateException("the trial was not published");
        }

        open("march");
        ok("bid place north 300");
        weather.advanceClocks(Duration.ofHours(2));
        ok("auction results --wait");
        Ran real = calendar(cluster);

        boolean objects = real.exit() == Exit.BAD_INPUT.code() || !real.out().contains("unfinished_seconds 0");
        assertThat(objects || isBilled("march,1,300.00"))
                .as("it bills the real auction, or says that it has not: %s", real)
                .isTrue();
    }

    private static Ran calendar(EmbeddedCluster on) {
        return gavel(
                on,
                Map.of(),
                List.of(
                        "exchange",
                        "run",
                        "--once",
                        "--from=" + LocalDate.now(ZoneOffset.UTC).minusDays(1),
                        "--close=00:00",
                        "--zone=UTC",
                        "--inbox=" + folder.resolve("inbox"),
                        "--out=" + folder.resolve("out")));
    }

    private static boolean isBilled(String row) throws IOException {
        try (Stream<Path> bills = Files.list(folder.resolve("out/settlement"))) {
            for (Path bill : bills.toList()) {
                if (Files.readString(bill.resolve("settlement.csv")).contains(row)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** It throws no AssertionError, so a failed set-up is not taken for the bug. */
    private static void must(EmbeddedCluster on, String... words) {
        Ran ran = gavel(on, Map.of(), List.of(words));
        if (ran.exit() != 0) {
            throw new IllegalStateException(ran.toString());
        }
    }
}
