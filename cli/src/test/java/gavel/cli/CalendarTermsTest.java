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

/** The calendar says as much of a document's terms as the command does by hand. */
class CalendarTermsTest extends Market {
    @Test
    void aRowThatMatchesNoLotIsNamed() throws IOException {
        name = "calendar";
        String reversed = "10YSOUTH-------5>10YNORTH-------T";
        OffsetDateTime closeAt = OffsetDateTime.now(ZoneOffset.UTC).plusHours(2).truncatedTo(ChronoUnit.MINUTES);
        Path inbox = Files.createDirectory(folder.resolve("inbox"));
        Path offer = Files.writeString(
                inbox.resolve(closeAt.toLocalDate() + ".xml"),
                Papers.capacity("2099-03-01T23:00Z", "2099-03-02T00:00Z", "A01", "PT60M", "1 100"));
        Files.setLastModifiedTime(offer, FileTime.from(Instant.now().minusSeconds(10)));
        Path terms = file("terms", "border,reserve\n" + reversed + ",40\n*,0.01\n");

        Ran round = run(
                "exchange run --once --from %s --close %s --zone UTC --inbox %s --out %s --terms %s",
                closeAt.toLocalDate(), closeAt.toLocalTime(), inbox, folder.resolve("out"), terms);

        assertThat(round.out() + round.err()).contains("Listed", reversed + " matches no lot");
    }
}
