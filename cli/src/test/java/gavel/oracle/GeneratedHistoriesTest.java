package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Played;
import gavel.oracle.history.Step;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded histories of each kind. Each failure that a longer search finds has a transcript of its own. */
class GeneratedHistoriesTest {
    private static final int HISTORIES = 60;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "references several books two_machines backups postponements dropped_lots bars lost_receipts",
                "all",
                "only_books curves several two_machines backups postponements outages late_entries lost_receipts",
                "books references damaged_keys",
                "all borders",
                "borders curves references several lines books two_machines postponements late_entries stalls",
                "puts books lines several two_machines postponements late_news slow_links stalls sleep outages",
                "crowded curves references several two_machines postponements late_news stalls sleep slow_links",
                "crowded lines several references slots books postponements",
            })
    void theTraderPaysWhatItMeant(String features) {
        check(Oracle.MONEY, features);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"all", "all borders", "curves several lines books deposits two_machines narrow_ranges outages"})
    void amountsDoNotShow(String features) {
        check(Oracle.SECRECY, features);
    }

    @Test
    void theTraderPaysWhatItMeantWhenEntriesAndReadsComeLate() {
        check(Oracle.MONEY, "references several books two_machines outages failed_reads late_entries stalls");
    }

    @Test
    void aHistoryRepeatsToItsLastSlot() {
        List<Step> history = Generator.history(Feature.parse("all"), 1);
        List<Played> first = Oracle.play(history);
        assertThat(Oracle.play(history)).isEqualTo(first);
    }

    private static void check(Oracle oracle, String features) {
        assertThat(oracle.search(Feature.parse(features), LongStream.rangeClosed(1, HISTORIES))
                        .findFirst())
                .isEmpty();
    }
}
