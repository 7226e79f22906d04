package gavel.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.ShardLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UncountedEntriesTest {
    private static final int VALIDATORS = 21;
    private static final long STEP_NS = Duration.ofMillis(100).toNanos();

    /** The account gives each validator all that it takes. They act alike, so one stands for all. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 30, 200})
    void anAccountReachesItsLimitAndPassesItByUnderOneForEachValidatorHoweverLateTheyCount(int lagSteps) {
        UncountedEntries uncounted = new UncountedEntries(VALIDATORS);
        int[] admittedBy = new int[10_000];
        int admitted = 0;
        for (int step = 0; step < admittedBy.length; step++) {
            uncounted.advance((step - lagSteps + 1) * STEP_NS, step * STEP_NS);
            int others = (VALIDATORS - 1) * (step < lagSteps ? 0 : admittedBy[step - lagSteps]);
            for (int left = ShardLimits.ENTRIES_PER_ACCOUNT - others - admitted;
                    left > 0 && uncounted.allowsMore(0, left);
                    left--) {
                uncounted.add(0);
                admitted++;
            }
            admittedBy[step] = admitted;
        }
        assertThat(VALIDATORS * admitted - ShardLimits.ENTRIES_PER_ACCOUNT).isBetween(0, VALIDATORS - 1);
    }

    @Test
    void aClockThatIsSetBackDoesNotHoldAnAccountToWhatItHasJustSent() {
        UncountedEntries uncounted = new UncountedEntries(VALIDATORS);
        uncounted.advance(Long.MAX_VALUE, 10_000 * STEP_NS);
        uncounted.add(0);
        assertThat(uncounted.allowsMore(0, 1)).isFalse();

        for (int step = 0; step < 20; step++) {
            uncounted.advance(Long.MAX_VALUE, step * STEP_NS);
        }
        assertThat(uncounted.allowsMore(0, 1)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a validator whose count lags lets an account pass its limit by that validator's part",
            withExceptions = AssertionError.class)
    void aValidatorThatHasCountedNothingAddsNothingToAnAccountThatTheOthersHaveFilled() {
        UncountedEntries lagging = new UncountedEntries(VALIDATORS);
        int admitted = 0;
        for (; lagging.allowsMore(0, ShardLimits.ENTRIES_PER_ACCOUNT - admitted); admitted++) {
            lagging.add(0);
        }
        assertThat(admitted).isLessThan(VALIDATORS);
    }
}
