package gavel.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class LaneIdTest {
    /** An owner chooses its boot, and an export must name every lane that can be in a cut. */
    @Test
    void everyLaneIsReadBackFromItsName() {
        LaneId last = new LaneId(31, Integer.MAX_VALUE);
        assertThat(LaneId.parse(last.toString())).isEqualTo(last);
        assertThatIllegalArgumentException().isThrownBy(() -> LaneId.parse("1.2147483648"));
    }
}
