package gavel.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResourcesTest {
    private static final int WHOLE_DAY = 1_500_000;

    private final List<String> notes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {32, 48})
    void theWholeDayIsRefusedWhereItCannotFit(int gb) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> withGb(gb).requireMemory(21, 1, WHOLE_DAY, List.of(), notes::add))
                .withMessageContainingAll("21 validator processes", "GB of memory", "lower --scale");
    }

    @Test
    void theWholeDayRunsOn56GbWithANoteAndOn64Without() {
        withGb(64).requireMemory(21, 1, WHOLE_DAY, List.of(), notes::add);
        assertThat(notes).isEmpty();
        withGb(56).requireMemory(21, 1, WHOLE_DAY, List.of(), notes::add);
        assertThat(notes).singleElement().asString().contains("GB of memory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx1g", "-Xmx1024M", "-Xmx1048576k", "-Xmx1073741824"})
    void theLastHeapLimitGivenIsTheOneThatCounts(String limit) {
        withGb(36).requireMemory(21, 1, WHOLE_DAY, List.of("-Xmx3g", limit, "-Dgavel.cold=true"), notes::add);
        assertThat(notes).isEmpty();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> withGb(16).requireMemory(21, 1, WHOLE_DAY, List.of(limit), notes::add));
    }

    @ParameterizedTest
    @CsvSource({"75000, 8, 16", "375000, 16, 32"})
    void smallerDaysRunOnOrdinaryMachines(int bids, int tightGb, int ampleGb) {
        withGb(ampleGb).requireMemory(21, 1, bids, List.of(), notes::add);
        assertThat(notes).isEmpty();
        withGb(tightGb).requireMemory(21, 1, bids, List.of(), notes::add);
        assertThat(notes).hasSize(1);
    }

    @Test
    void theLoadGeneratorHoldsEveryShardsBids() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> withGb(12).requireMemory(3, 4, WHOLE_DAY, List.of(), notes::add));
    }

    @Test
    void aLargeHeapLimitDoesNotRefuseASmallDay() {
        withGb(8).requireMemory(21, 1, 7_500, List.of("-Xmx3g"), notes::add);
        assertThat(notes).hasSize(1);
    }

    @Test
    void ownConnectionsNeedFiveFilesAnAccountAndAreNotedBelowSix() {
        Resources room = new Resources(0, 100, 20_000);
        room.requireFiles(3_300, 21, 14, notes::add);
        assertThat(notes).isEmpty();
        room.requireFiles(3_970, 21, 14, notes::add);
        assertThat(notes).singleElement().asString().contains("want of files");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> room.requireFiles(4_000, 21, 14, notes::add))
                .withMessageContainingAll("open files", "ulimit -n 24100", "leave out --own-connections");
    }

    private static Resources withGb(long gb) {
        return new Resources(gb << 10, 0, 0);
    }
}
