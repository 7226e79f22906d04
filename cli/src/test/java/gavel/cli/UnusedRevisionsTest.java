package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

/** A revision of a capacity document outdates the earlier ones, even if no order came of it. */
class UnusedRevisionsTest extends Market {
    @Test
    void aCancellationOutdatesTheOffer() throws IOException {
        name = "cancelled";
        String list = "exchange list %s --name cancelled --close +1h --allow resale";
        String cancellation =
                offer(2, 100).replace("<TimeSeries>", "<docStatus><value>A09</value></docStatus><TimeSeries>");
        require(run(list, Files.writeString(folder.resolve("2.xml"), cancellation)), "A09");

        Ran late = run(list, Files.writeString(folder.resolve("1.xml"), offer(1, 100)));

        assertThat(late.exit()).as("%s", late).isEqualTo(Exit.BAD_INPUT.code());
    }

    @Test
    void anOlderRevisionDoesNotEndTheCalendarsAlert() throws IOException {
        name = "calendar";
        OffsetDateTime closeAt = OffsetDateTime.now(ZoneOffset.UTC).plusHours(2).truncatedTo(ChronoUnit.MINUTES);
        Files.createDirectory(folder.resolve("inbox"));
        require(roundWith(offer(1, 100), closeAt), "Listed");
        require(roundWith(offer(2, 10), closeAt), "files_unheeded 1");

        assertThat(roundWith(offer(1, 100), closeAt).out()).contains("files_unheeded 1");
    }

    private Ran roundWith(String document, OffsetDateTime closeAt) throws IOException {
        Path inbox = folder.resolve("inbox");
        Files.setLastModifiedTime(
                Files.writeString(inbox.resolve(closeAt.toLocalDate() + ".xml"), document),
                FileTime.from(Instant.now().minusSeconds(10)));
        return run(
                "exchange run --once --from %s --close %s --zone UTC --inbox %s --out %s --allow resale",
                closeAt.toLocalDate(), closeAt.toLocalTime(), inbox, folder.resolve("out"));
    }

    private static String offer(int revision, int mw) {
        return Papers.capacity("2099-03-01T23:00Z", "2099-03-02T00:00Z", "A01", "PT60M", "1 " + mw)
                .replace("<revisionNumber>1", "<revisionNumber>" + revision);
    }

    /** It throws no AssertionError, so a failed set-up is not taken for the bug. */
    private static void require(Ran ran, String words) {
        if (!ran.toString().contains(words)) {
            throw new IllegalStateException(ran.toString());
        }
    }
}
