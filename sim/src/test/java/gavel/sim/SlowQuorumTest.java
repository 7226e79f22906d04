package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.sim.world.Machine;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail(
            value = "bids from 5 s before the close get no receipt before their clients give up",
            withExceptions = AssertionError.class)
    void soDoSyncsOfTwoSeconds() {
        slowDisksCostTwoSyncs(2_000);
    }

    /** Every quorum needs both, and each stands still for 700 ms in every 730. */
    @Test
    void starvedSurvivorsCostTwoOfTheirPauses() {
        Rush rush = run(it -> {
            it.at(-7_000, () -> it.machines.subList(0, 7).forEach(Machine::pause));
            for (int i = 7; i < 9; i++) {
                Machine starved = it.machines.get(i);
                for (long atMs = -7_000 + 365L * (i - 7); atMs < 10_000; atMs += 730) {
                    it.at(atMs, starved::pause);
                    it.at(atMs + 700, starved::resume);
                }
            }
        });

        assertThat(rush.earliestMissMs()).isLessThan(2 * 700 + 300);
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
