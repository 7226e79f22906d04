package gavel.rehearsal.check;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final Day THREE_OF_FOUR = new Day(Day.VERSION, 4, 3, -10_000, 60_000, null, null);

    @Test
    void resultsAreDueWhenEachShardLosesAnotherValidator() {
        Timeline timeline = new Timeline(THREE_OF_FOUR, List.of(kill(1, 0), kill(2, 1), kill(3, 2)));

        assertThat(timeline.hadSteadyQuorum()).isTrue();
        assertThat(timeline.runningAtEnd()).containsExactly(2, 3, 4);
        assertThat(timeline.resultsDueMs(2)).hasValue(Timeline.RESULTS_WITHIN_MS);
    }

    @Test
    void noResultIsDueWhileOneShardLacksAQuorum() {
        Timeline timeline = new Timeline(THREE_OF_FOUR, List.of(kill(1, 2), kill(2, 2)));

        assertThat(timeline.hadSteadyQuorum()).isFalse();
        assertThat(timeline.resultsDueMs()).isEmpty();
    }

    @Test
    void resultsAreDueFromTheCloseIfTwoSparesCanMakeAQuorumButBidsAreNot() {
        Day day = new Day(Day.VERSION, 21, 14, -10_000, 60_000, null, null);
        Timeline nine = new Timeline(day, List.of(fence(9)));

        assertThat(nine.resultsDueMs()).hasValue(Timeline.RESULTS_WITHIN_MS);
        assertThat(nine.quorumSinceMs(20_000)).isZero();
        assertThat(nine.tookBids(-3_000, -2_000)).isTrue();
        assertThat(nine.tookBids(-900, -800)).isFalse();
        assertThat(new Timeline(day, List.of(fence(10))).resultsDueMs()).isEmpty();
    }

    private static Fault fence(int machines) {
        List<Integer> validators = IntStream.rangeClosed(1, machines).boxed().toList();
        return new Fault(-1_000, Fault.Action.FENCE, validators, List.of(), "", List.of(1));
    }

    private static Fault kill(int validator, int shard) {
        return new Fault(-1_000, Fault.Action.KILL, List.of(validator), List.of(), "", List.of(shard));
    }
}
