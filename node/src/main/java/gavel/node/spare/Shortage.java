package gavel.node.spare;

import gavel.node.watch.Health;
import gavel.node.watch.Vacancies;
import gavel.protocol.Cluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * How far a shard is from a quorum, by the word of most of its processes that answer.
 *
 * @param silent the validators whose processes are not heard, in the roster's order
 * @param idle how many are heard and do not vote, as a spare is at first
 */
record Shortage(int validators, int quorum, List<Integer> silent, int idle) {
    /** Long enough for a quick fence, and for the shard to hear the spare. */
    static final Duration TURN = Duration.ofSeconds(2);

    /** What the processes that are heard get to begin voting. */
    static final Duration RECOVERY = Duration.ofSeconds(15);

    /** Empty if the shard has a quorum, or too few answer for spares to make one. It may be the asker that is cut off. */
    static Optional<Shortage> of(Cluster cluster, List<Health> answers) {
        if (answers.isEmpty() || answers.size() < cluster.quorum() - Vacancies.IN_A_SHARD) {
            return Optional.empty();
        }
        List<Integer> silent = without(cluster, answers, Health::hears);
        int notVoting = without(cluster, answers, Health::hearsVoting).size();
        return cluster.size() - notVoting >= cluster.quorum()
                ? Optional.empty()
                : Optional.of(new Shortage(cluster.size(), cluster.quorum(), silent, notVoting - silent.size()));
    }

    /**
     * How long the shortage must have lasted for this validator's spare to step in, if it is to. As many go at once as are
     * needed, and each of the rest a turn later, in case one before it has no spare or cannot fence.
     */
    Optional<Duration> turnOf(int validator) {
        int place = silent.indexOf(validator);
        int needed = quorum - (validators - silent.size());
        if (place < 0 || needed > Vacancies.IN_A_SHARD || (needed <= 0 && idle >= Vacancies.IN_A_SHARD)) {
            return Optional.empty();
        }
        return Optional.of(
                needed > 0
                        ? TURN.multipliedBy(Math.max(0, place - needed + 1))
                        : RECOVERY.plus(TURN.multipliedBy(place)));
    }

    /** Each process has two vacancies, so three spares can each get over two thirds of these answers only if some lie. */
    static boolean isGranted(List<Boolean> answers) {
        return 3L * Collections.frequency(answers, true) > 2L * answers.size();
    }

    private static List<Integer> without(Cluster cluster, List<Health> answers, BiPredicate<Health, Integer> says) {
        return IntStream.rangeClosed(1, cluster.size())
                .filter(validator -> 2
                                * answers.stream()
                                        .filter(it -> says.test(it, validator))
                                        .count()
                        <= answers.size())
                .boxed()
                .toList();
    }
}
