package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** Which auctions the calendar publishes. */
class CalendarBeginningTest extends Market {
    private final LocalDate first = LocalDate.now(ZoneOffset.UTC).plusDays(5);

    @Test
    void everyAuctionThatSettlesOnceItHasBegunWhateverItsFirstDay() throws IOException {
        Path inbox = Files.createDirectory(folder.resolve("inbox"));
        open("earlier");
        settle();
        round(inbox);
        open("extra");
        ok("bid place north 300");
        settle();
        round(inbox);

        assertThat(folder.resolve("out/settlement/extra/settlement.csv"))
                .content()
                .contains("extra,1,300.00");
        assertThat(folder.resolve("out/settlement/earlier")).doesNotExist();
    }

    private void settle() {
        weather.advanceClocks(Duration.ofHours(name.equals("earlier") ? 1 : 2));
        ok("auction results --wait");
    }

    private void round(Path inbox) {
        run(
                "exchange run --once --from %s --close 11:00 --zone UTC --inbox %s --out %s",
                first, inbox, folder.resolve("out"));
    }
}
