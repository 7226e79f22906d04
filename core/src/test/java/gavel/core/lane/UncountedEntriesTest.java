package gavel.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            for (int left = Limits.ENTRIES_PER_ACCOUNT - others - admitted;
                    left > 0 && uncounted.allowsMore(0, left);
                    left--) {
                uncounted.add(0);
                admitted++;
            }
            admittedBy[step] = admitted;
        }
        assertThat(VALIDATORS * admitted - Limits.ENTRIES_PER_ACCOUNT).isBetween(0, VALIDATORS - 1);
    }
}
