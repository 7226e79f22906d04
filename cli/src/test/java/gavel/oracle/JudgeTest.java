package gavel.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Judge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With no fault, the manual leaves a command one outcome. So the model must object to any other. */
class JudgeTest {
    private static final String CALM = "curves references several lines books puts two_machines postponements";
    private static final List<List<Played>> HISTORIES = LongStream.rangeClosed(1, 30)
            .mapToObj(seed -> Oracle.play(Generator.history(Feature.parse(CALM), seed)))
            .toList();

    @Test
    void itObjectsIfAStepLeavesTheBidsAsTheyWere() {
        requireObjections((before, step) -> Stream.of(with(step, step.answer(), before.standing()))
                .filter(_ -> !terms(before).equals(terms(step))));
    }

    @Test
    void itObjectsToEveryOtherVerdict() {
        requireObjections((_, step) -> Stream.of(Verdict.values())
                .filter(_ -> step.step() instanceof Step.Command command
                        && command.verb().instructs())
                .filter(verdict -> verdict != step.answer().verdict())
                .map(verdict -> with(step, new Answer(verdict, List.of(), "rank"), step.standing())));
    }

    @Test
    void itObjectsToAListThatLeavesOutABid() {
        requireObjections((_, step) -> Stream.of(with(
                        step,
                        new Answer(
                                step.answer().verdict(),
                                List.of(),
                                "",
                                step.answer().exit()),
                        step.standing()))
                .filter(_ -> step.step() instanceof Step.Command command && command.verb() == Step.Verb.LIST)
                .filter(_ -> !terms(step).isEmpty()));
    }

    /** @param falsify gives false forms of a step, from the step before and itself */
    private static void requireObjections(BiFunction<Played, Played, Stream<Played>> falsify) {
        List<List<Played>> falsified = new ArrayList<>();
        for (List<Played> history : HISTORIES) {
            assertThat(Judge.of(history)).as(Oracle.transcript(history)).isEmpty();
            for (int i = 1; i < history.size(); i++) {
                List<Played> before = history.subList(0, i);
                falsify.apply(before.getLast(), history.get(i))
                        .forEach(step -> falsified.add(
                                Stream.concat(before.stream(), Stream.of(step)).toList()));
            }
        }
        assertThat(falsified.size()).isGreaterThan(HISTORIES.size());
        assertThat(falsified.stream().filter(history -> Judge.of(history).isEmpty()))
                .map(Oracle::transcript)
                .isEmpty();
    }

    private static List<String> terms(Played step) {
        return step.standing().orElseThrow().stream().map(Shown::terms).sorted().toList();
    }

    private static Played with(Played step, Answer answer, Optional<List<Shown>> standing) {
        return new Played(step.step(), answer, standing, step.traffic(), step.sent(), step.startedNs(), step.endedNs());
    }
}
