package gavel.protocol.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.wire.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankTest {
    private static final LaneId LANE = new LaneId(1, 1);

    @Test
    void noIndexIsReadAsTheMarkOfAMember() {
        Rank highest = new Rank(1, 0, LANE, 1, Integer.MAX_VALUE);
        for (Rank rank : List.of(highest, highest.ofMember(0))) {
            assertThat(Wire.decode(Rank.class, Wire.encode(rank))).isEqualTo(rank);
        }
        assertThatIllegalArgumentException().isThrownBy(() -> new Rank(1, 0, LANE, 1, -1));
    }
}
