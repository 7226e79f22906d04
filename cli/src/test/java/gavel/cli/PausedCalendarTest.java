package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** One copy of the calendar stands still as it begins to list, while another lists the day and the exchange cancels it. */
class PausedCalendarTest extends Market {
    private final OffsetDateTime closeAt =
            OffsetDateTime.now(ZoneOffset.UTC).plusHours(2).truncatedTo(ChronoUnit.MINUTES);
    private final String day = closeAt.toLocalDate().toString();

    @Test
    void theCancellationStands() throws IOException {
        name = day;
        Files.createDirectory(folder.resolve("inbox"));
        arrives(100);
        AtomicBoolean hasPaused = new AtomicBoolean();
        StringWriter log = new StringWriter() {
            @Override
            public void flush() {
                if (toString().contains("listing: begun") && !hasPaused.getAndSet(true)) {
                    gavel(cluster, Map.of(), calendar());
                    run("exchange cancel %s --reason Fault", day);
                    arrives(60);
                }
            }
        };
        String[] words = calendar().toArray(String[]::new);
        Gavel.commandLine(words)
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(log, true))
                .execute(words);

        String listed = ok("auction list --csv");
        if (!listed.contains("cancelled")) {
            throw new IllegalStateException("the day was not cancelled: " + listed + log);
        }
        assertThat(listed).doesNotContain("open");
    }

    private List<String> calendar() {
        return List.of(
                "exchange",
                "run",
                "--once",
                "--from=" + day,
                "--close=" + closeAt.toLocalTime(),
                "--zone=UTC",
                "--inbox=" + folder.resolve("inbox"),
                "--out=" + folder.resolve("out"),
                "--cluster=" + cluster.folder().clusterFile(),
                "--key=" + cluster.folder().exchangeKeyFile());
    }

    private void arrives(int mw) {
        try {
            Path lots = file("inbox/" + day, "lot,reserve,deposit,quantity\nDE-FR-13,5,4000," + mw + "\n");
            Files.setLastModifiedTime(lots, FileTime.from(Instant.now().minusSeconds(10)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
