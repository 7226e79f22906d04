package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Validator;
import gavel.core.message.HoldingsMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.RecoveryMessage;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Instruction;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Size;
import gavel.sim.world.Machine;
import gavel.sim.world.Scale;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Machines are replaced while they run, among 7 validators of which 5 make a quorum. */
class RunningReplacementsTest {
    private final Stage stage = new Stage(
            1,
            new Size(7, 5, 1),
            new Plot(new TreeMap<>(), new TreeSet<>(), List.of()),
            new Scale(Map.of()),
            new Capacity(0),
            Edition.NEWEST);

    @BeforeEach
    void list() {
        stage.listPlain(3_600_000);
    }

    @Test
    void aHeldCancellationOutlastsARestart() {
        assertThat(isCancelledAfter(() -> stage.restart(1))).isTrue();
    }

    @Test
    void andAReplacement() {
        assertThat(isCancelledAfter(() -> stage.move(stage.machine(1)))).isTrue();
    }

    @Test
    void oneSuccessorRefillsWithABareQuorum() {
        assertThat(refillWithABareQuorum(1)).isTrue();
    }

    @Test
    void soDoTwo() {
        assertThat(refillWithABareQuorum(2)).isTrue();
    }

    /** Each needs the other's memory before it can vote. */
    @Test
    void twoThatMoveAtOnceWithABareQuorumBothComeToVote() {
        stage.bid(7);
        stage.machine(6).crash();
        stage.machine(7).crash();
        List<Machine> successors = List.of(stage.move(stage.machine(1)), stage.move(stage.machine(2)));
        stage.run(10_000);
        assertThat(successors).allMatch(it -> votes(it) && !core(it).refilling());
    }

    /** Each needs the other's highest certificates before it can copy that auction. */
    @Test
    void alsoAfterACancellation() {
        stage.bid(7);
        assertThat(stage.hold(1, new Instruction.Cancel(stage.sale().id(), "Storm")))
                .isTrue();
        stage.runUntil(10_000, this::isCancelled);
        stage.machine(6).crash();
        stage.machine(7).crash();
        List<Machine> successors = new ArrayList<>();
        stage.without((_, _, message) -> message instanceof HoldingsMessage.LastTips, () -> {
            for (int validator : List.of(1, 2)) {
                successors.add(stage.move(stage.machine(validator)));
                stage.runUntil(10_000, () -> votes(successors.getLast()));
            }
            assertThat(successors).allMatch(it -> votes(it) && core(it).refilling());
        });
        stage.run(10_000);
        assertThat(successors).noneMatch(it -> core(it).refilling());
    }

    /** The successor could not keep a promise to put the withdrawal first. */
    @Test
    void aSuccessorKnowsWhatItsFormerHasVotedFor() {
        stage.without(
                (_, _, message) -> message instanceof LogMessage.Voted || (message instanceof LogMessage.Wished),
                () -> {
                    assertThat(stage.hold(1, new Instruction.Cancel(stage.sale().id(), "Storm")))
                            .isTrue();
                    stage.run(1_000);
                    stage.without((_, _, message) -> message instanceof LogMessage.Propose, () -> {
                        Machine successor = stage.move(stage.machine(3));
                        stage.runUntil(10_000, () -> votes(successor));
                        assertThat(stage.hold(
                                        3,
                                        new Instruction.WithdrawLots(
                                                stage.sale().id(), List.of(0))))
                                .isFalse();
                    });
                });
    }

    /** Only the first validator holds the order, and cannot offer it to the others until that has happened. */
    private boolean isCancelledAfter(Runnable change) {
        stage.without(
                (from, to, message) -> number(from) == 1
                        && number(to) != 1
                        && (message instanceof LogMessage.Submit || message instanceof LogMessage.Propose),
                () -> {
                    assertThat(stage.hold(1, new Instruction.Cancel(stage.sale().id(), "Storm")))
                            .isTrue();
                    change.run();
                    stage.run(5_000);
                    assertThat(core(stage.machine(1)).refilling()).isFalse();
                    assertThat(isCancelled()).isFalse();
                });
        stage.run(30_000);
        return isCancelled();
    }

    /** The successors hear of a batch that only the last two validators have, and those stop before they pass it on. */
    private boolean refillWithABareQuorum(int count) {
        var _ = stage.network.obstruct(
                (from, to, message) -> number(from) > 5
                        && number(to) <= 5
                        && !(message instanceof RecoveryMessage
                                || message instanceof LogMessage
                                || message instanceof Message.Heartbeat),
                false);
        stage.bid(7);
        List<Machine> successors = IntStream.rangeClosed(1, count)
                .mapToObj(validator -> stage.move(stage.machine(validator)))
                .toList();
        stage.without(
                (from, to, message) -> number(from) != number(to)
                        && (number(from) <= 2 || number(from) == 5)
                        && successors.contains(to)
                        && message instanceof RecoveryMessage.Tell,
                () -> stage.runUntil(10_000, () -> successors.stream().allMatch(RunningReplacementsTest::votes)));
        assertThat(successors).allMatch(RunningReplacementsTest::votes);
        stage.machine(6).crash();
        stage.machine(7).crash();
        stage.run(60_000);
        return successors.stream().noneMatch(it -> core(it).refilling());
    }

    private boolean isCancelled() {
        return core(stage.machine(3)).log().ledger().endedCount() > 0;
    }

    private static boolean votes(Machine machine) {
        return machine.validator().filter(it -> it.self().active()).isPresent();
    }

    private static Validator core(Machine machine) {
        return machine.validator().orElseThrow();
    }

    private static int number(Machine machine) {
        return machine.peer().validator();
    }
}
