package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever makes every quorum slow costs only the bids that have no time left for a round of votes. */
@OnAllCores
class SlowQuorumTest {
    /** A vote waits for the sync that is under way, and then for its own. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1_000})
    void slowDisksCostTwoSyncs(int syncMs) {
        Rush rush = run(it -> it.at(-7_000, () -> it.machines.subList(0, 8).forEach(one -> one.slowDisk(syncMs * MS))));

        assertThat(rush.earliestMissMs()).isLessThan(2 * syncMs + 300);
    }

    private static Rush run(Consumer<Rush> faults) {
        Rush rush = new Rush(1, true);
        faults.accept(rush);
        rush.run(-7_500);
        rush.awaitFates();
        System.out.printf(
                "%d missed, the earliest %d ms before the close%s%n",
                rush.missed(), rush.earliestMissMs(), rush.table(-7_500));
        return rush;
    }
}
