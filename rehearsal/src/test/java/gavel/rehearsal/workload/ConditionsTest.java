package gavel.rehearsal.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConditionsTest {
    private final Conditions conditions = new Conditions(4);

    @Test
    void thoseThatAreMutedHearAllAndAreHeardOnlyByEachOther() {
        apply(Fault.Action.MUTE);

        assertThat(conditions.unheardBy(1)).isEmpty();
        assertThat(conditions.unheardBy(3)).containsExactlyInAnyOrder(1, 2);
        assertThat(conditions.cutOffFrom(1)).containsExactlyInAnyOrder(3, 4);
    }

    @Test
    void thoseThatAreDeafenedAreStillHeard() {
        apply(Fault.Action.DEAFEN);

        assertThat(conditions.unheardBy(1)).containsExactlyInAnyOrder(3, 4);
        assertThat(conditions.unheardBy(3)).isEmpty();
    }

    @Test
    void anIsolationCutsBothWaysUntilItIsHealed() {
        apply(Fault.Action.ISOLATE);
        assertThat(conditions.unheardBy(1)).containsExactlyInAnyOrder(3, 4);
        assertThat(conditions.unheardBy(3)).containsExactlyInAnyOrder(1, 2);

        apply(Fault.Action.HEAL);
        assertThat(conditions.cutOffFrom(1)).isEmpty();
    }

    private void apply(Fault.Action action) {
        conditions.apply(new Fault(0, action, List.of(1, 2), List.of(), ""));
    }
}
