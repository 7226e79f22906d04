package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the calendar cannot tell of the other programs that use its folders. */
class CalendarLimitsTest extends Market {
    @TempDir
    Path own;

    @Test
    void aFileWhoseCopyingHasStalledIsNotListed() throws IOException {
        OffsetDateTime closeAt = inHours(2);
        assertThat(roundWith(closeAt, "lot,quantity,reserve\nnorth,100,12.50\nsouth,100,1"))
                .contains("may be cut short")
                .doesNotContain("Listed");
        assertThat(roundWith(closeAt, "lot,quantity,reserve\nnorth,100,12.50\nsouth,100,12.50\n"))
                .contains("Listed");
        ok("exchange cancel %s --reason Done", closeAt.toLocalDate());
    }

    @Test
    @ExpectedToFail(
            value = "it has the same bytes as a whole file with fewer lots",
            withExceptions = AssertionError.class)
    void norIsOneThatStalledBetweenTwoRows() throws IOException {
        weather.advanceClocks(Duration.ofDays(5));
        assertThat(roundWith(inHours(2), "lot,quantity,reserve\nnorth,100,12.50\n"))
                .doesNotContain("Listed");
    }

    private String roundWith(OffsetDateTime closeAt, String lots) throws IOException {
        name = "stalled";
        Path file = Files.writeString(own.resolve(closeAt.toLocalDate() + ".csv"), lots);
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(10)));
        return round(closeAt).err();
    }

    @Test
    void aPausedCopyDoesNotKeepTheOtherFromPublishing() throws IOException {
        name = "held";
        OffsetDateTime closeAt = inHours(-48);
        round(closeAt);
        run("exchange list %s --name held --close +1h", file("lots", LOTS));
        weather.advanceClocks(Duration.ofHours(1));
        if (run("auction results --wait").exit() != 0) {
            throw new IllegalStateException("it did not settle");
        }

        try (FileChannel lock = FileChannel.open(
                        own.resolve("out/.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lock.lock()) {
            round(closeAt);
        }

        assertThat(own.resolve("out/public/held")).exists();
    }

    private static OffsetDateTime inHours(int hours) {
        return weather.now().atOffset(ZoneOffset.UTC).plusHours(hours).truncatedTo(ChronoUnit.MINUTES);
    }

    private Ran round(OffsetDateTime closeAt) {
        return run(
                "exchange run --once --from %s --close %s --zone UTC --inbox %s --out %s",
                closeAt.toLocalDate(), closeAt.toLocalTime(), own, own.resolve("out"));
    }
}
