package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seven validators crash, so every receipt needs the eighth, whose port then slows down. */
class SlowSurvivorTest {
    private final Rush rush = new Rush(1, true);
    private final List<Machine> relieved = new ArrayList<>();

    @BeforeEach
    void play() {
        rush.at(-2_000, () -> rush.machines.subList(0, 7).forEach(Machine::crash));
        rush.at(-1_400, () -> rush.starve(rush.machines.subList(7, 8), 9_000, 12));
        rush.at(
                -600,
                () -> rush.machines.stream()
                        .filter(machine -> machine.validator()
                                .filter(it -> it.self().strain().holdsUpOthers())
                                .isPresent())
                        .forEach(relieved::add));
        rush.run(-2_000);
        rush.awaitFates();
        System.out.println(rush.table(-2_000));
    }

    @Test
    void itAloneLeavesItsClientsToTheOthers() {
        assertThat(relieved).containsExactly(rush.machines.get(7));
    }

    @Test
    @ExpectedToFail(
            value = "its votes wait behind clients' packets, and even refusals are more of those than it can carry",
            withExceptions = AssertionError.class)
    void noTimelyBidIsMissed() {
        assertThat(rush.missed()).isZero();
    }
}
